# A prune left the half-written files of a killed worker

**Found by** killing a worker during a backup to a folder, from outside.

**How it showed.** `HASH-0.parquet#1` kept a table's rows after the table and all its backups were gone.

**Cause.** Listings hide such names, and only a backup's own folder was swept.

**Fix.** They are garbage as any other file is: listed first, and deleted only if no backup has begun since.

**Test.** `test_a_prune_removes_what_a_killed_worker_left_half_written` in `tests/test_backup_upkeep.py`.

**Cost.** A prune lists each local folder twice.
