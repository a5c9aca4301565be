# A backup just after a VACUUM could keep purged rows

**How it showed.** On a very busy machine, CI found an erased value in such a backup. An outside test of backups had suspected it from the code.

**Cause.** A replica waited for the purge's files only for the time of one call, and then copied its old ones.

**Fix.** It refuses, and another voter takes the bucket. A majority held those files when the purge was published.

**Test.** `test_a_backup_right_after_a_vacuum_takes_no_purged_row_from_the_one_before`, which failed once, by chance. No test fails every time without the fix.

**Cost.** A backup gets `58000` if for 30 s only such replicas answer.
