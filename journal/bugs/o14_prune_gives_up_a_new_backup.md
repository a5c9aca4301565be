# A prune gave up a backup that had just begun

**How it showed.** Beside 24 pruning sessions, a backup failed now and then with "silent for so long".
An outside test of backups found it at c10d57bf.

**Cause.** In a file system a backup's folder appears before its first file, and a prune took an empty folder for an interrupted backup.

**Fix.** It waits for an empty folder as it does for a silent one, up to a minute.

**Elsewhere.** A damaged note of what a prune will delete was taken for an empty one. It now fails the backup, with the note's name.

**Test.** `test_a_backup_whose_folder_is_still_empty_is_under_way` and the test after it, in `tests/test_backup_order.py`.

**Cost.** An empty folder that a crash has left holds one prune up for a minute.
