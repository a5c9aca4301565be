# A backup succeeded over rot

**How it showed.** One bit of an earlier backup's file rotted. The next backup succeeded, and its restore got `XX001`.
An outside test of backups found it at c10d57bf.

**Cause.** By default a backup trusted a shared file for 15 to 30 days.

**Fix.** It verifies by default. `NO VERIFY` is for stores that guard against rot themselves.

**Test.** `test_a_verified_file_is_trusted_only_if_asked_for_and_for_a_month` in `tests/test_backup_upkeep.py`.

**Cost.** Each backup reads all the files that it shares, as those of 0.1.0 did. Its time then grows with the whole data, and not with what has changed.
