# A restore could take another backup than the newest

**How it showed.** After one backup by a coordinator whose clock was ahead, or by another cluster into the same place, a plain restore
silently took that one.

**Cause.** Backups were sorted by their names, which begin with a time.

**Fix.** They are sorted by version. If the place has backups of several clusters, a restore asks for a name. `scripts/read-backup`
does the same.

**Test.** `test_the_newest_backup_is_told_by_its_version_and_only_within_one_cluster` in `tests/test_restore.py`.

**Cost.** Two small requests for each backup in the place, and for one of format 1 its manifest. A restored cluster should back up to a
new place.
