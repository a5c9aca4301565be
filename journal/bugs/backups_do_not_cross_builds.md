# Some backups did not cross from one build to the other

**How it showed.** A cluster that went back to fcc8f3c could not restore the backups that it had taken during the upgrade (`0A000`). And a whole
backup of fcc8f3c could not be restored by this build if it had a name of over 1 KiB (`54001`), or a materialized view that a race had left on a
column of another type (`2BP01`).

**Cause.** The manifest said format 2 at every feature version. Two new checks were made of every commit, and so judged a restore too.

**Fix.** Until `FINISH UPGRADE` the manifest says format 1. It has the labels and markers all the same, which fcc8f3c passes over. The size of a
name is checked by the statement that makes it. A restored view takes the type that its table has in the backup.

**Test.** `tests/compat/test_old_features.py`, with a data folder and a backup that fcc8f3c wrote.

**Cost.** None.
