# One full worker failed every restore from a backup

**How it showed.** `RESTORE` got `53100`, though the same rows could be inserted. An outside test of backups found it, and 0.2.0 has it.

**Cause.** Only a worker that was away or busy could be left out.

**Fix.** So can a full one, while a majority of each of its buckets' voters has room. Otherwise the error still comes at once.

**Test.** `tests/faults/test_restore_on_full_disks.py`.

**Cost.** None.
