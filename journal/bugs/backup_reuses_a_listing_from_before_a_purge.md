# New backups kept purged and revived rows

**How it showed.** An outside test of backups found both. One taken after `VACUUM` had the purged row. One taken after an upgrade had the rows that 0.2.0 had revived.

**Cause.** A backup takes over any listing of the same head. Neither a purge nor the fix of w2 makes a new head.

**Fix.** A listing's name also depends on the table's count of purges, so none of 0.2.0 matches. A worker waits for the purge's seal before it lists a bucket. If that takes too long it copies what it has, under a name that no later backup takes.

**Test.** `tests/test_erased_values.py` and `tests/faults/test_storage_in_an_upgrade.py`.

**Cost.** After the upgrade, and after each purge, a backup lists every bucket anew and copies the files that the location lacks. The count is sent from feature version 7.
