# A backup just after a VACUUM could keep purged rows

**How it showed.** On a very busy machine, CI found an erased value in such a backup. An outside test of backups had suspected it from the code.

**Cause.** A replica waited for the purge's files only for the time of one call, and then copied its old ones.

**Fix.** It refuses, and another voter takes the bucket. A majority held those files when the purge was published.

**What that missed.** An outside test of the fix found that a replica which was away for the purge, and has since installed a later seal, passes the wait. It still proves the backup's older head by its old files.
The backup now asks which seal the very contents that it reads stand on. If that is too old, it writes the live rows of each file with deletes anew. Refusing would not do, since all replicas may pass a seal over when the next follows at once.

**Test.** `tests/test_backup_after_a_purge.py`, and `test_a_backup_right_after_a_vacuum_takes_no_purged_row_from_the_one_before`, which failed once, by chance.

**Cost.** A backup gets `58000` if for 30 s only such replicas answer.
Files that are written anew take CPU, and no later backup of another head shares them.
