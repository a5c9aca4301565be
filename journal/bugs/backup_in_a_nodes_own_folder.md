# A worker deleted a backup in its own folder

**Found by** a reproduction from outside, after a recorded run had shown that such a backup is taken.

**How it showed.** `BACKUP TO` a folder below a worker's `spill` was confirmed, and the worker emptied that folder at its next start.

**Cause.** Backups lacked the check of a node's own files that reads and exports have.

**Fix.** The coordinator and each worker make that check before they write. A restore, a listing and a prune do not, so that a backup which lies there already can be rescued.

**Test.** `test_no_backup_goes_among_the_files_of_a_node` in `tests/test_lake_rights.py`.

**Cost.** A backup into such a folder gets `42501`.
