# A prune deleted the files of a backup that a read error hid

**How it showed.** The block with a backup's folder gave `EIO` for a moment. A restore took the backup before it, and a prune deleted its files.
An outside test of failing disks found it at c10d57bf.

**Cause.** The library's listing of a local folder drops every entry whose `lstat` fails.

**Fix.** Backups and exports list local folders by `backup/src/local.rs`, which leaves out only what is not there.

**Test.** `test_a_backup_that_cannot_be_looked_at_is_not_taken_for_absent` in `tests/test_backup_order.py`.

**Cost.** The first `NO VERIFY` backup to a folder reads all files again, since their tags have another form.
