# A restore refused sound tables for a policy's sake

**How it showed.** A column that a policy reads had been renamed before the backup. Its table got `2BP01` if it was restored after the policy's. So did the policy's table once that column had been widened. An outside test of the fix of o1 found it. 0.2.0 restored both.

**Cause.** A backup had no former names. And the restore took a changed type for a changed column, though such a policy shows no row.

**Fix.** Backups keep former names, and a restore hands them on by the edit `FormerNames`. For older backups, and at `FINISH UPGRADE`, they are taken from the policies that are in force. A policy whose columns have other types waits, as one does whose table is missing.

**Test.** `tests/test_restored_rights.py`.

**Cost.** The edit is of feature version 7. Earlier builds pass over the manifest's new field. If a policy's table is in the recycle bin until `FINISH UPGRADE`, nothing knows of an earlier rename, and `UNDROP` asks for the old name.
