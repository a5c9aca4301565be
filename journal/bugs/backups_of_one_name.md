# Two backups that began together got one name

**How it showed.** Four jobs backed up a table each at once. Two succeeded with one name, and one table was in no backup.
An outside test of backups found it at c10d57bf.

**Cause.** The name was the millisecond and the version.

**Fix.** It also has 32 random bits.

**Test.** `test_backups_that_begin_together_have_names_of_their_own` in `tests/test_backup_order.py`.

**Cost.** Longer names, which earlier builds read and order as before.
