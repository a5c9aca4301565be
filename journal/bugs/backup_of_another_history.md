# A backup had a column's default from a history that was given up

**How it showed.** A tester of operations copied a stopped cluster, added a column with the default 111, and took a backup. They put the cluster back, added the column with 222, and took another in the same place. That restored 111.

**Cause.** A backup takes over an earlier listing of the same head and the same stored types. But its files also hold what older rows have in an added column, and `ADD COLUMN` makes no new head.

**Fix.** A listing's name depends on all of a column that shapes the files (`backup/src/format.rs`), by a hash of 64 bits where it had 32.

**Test.** `test_a_backup_takes_no_default_from_a_history_that_was_given_up` in `test_restore.py`.

**Cost.** The first backup of this build, and the first after a `DROP COLUMN`, write their listings anew and read the tails again. Files that are there are not copied. Earlier backups restore as before, since a manifest names its listings.

**What failed.** Nothing.
