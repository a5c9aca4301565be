# One full worker failed every restore from a backup

**How it showed.** `RESTORE` got `53100`, though the same rows could be inserted. An outside test of backups found it, and 0.2.0 has it.

**Cause.** Only a worker that was away or busy could be left out.

**Fix.** So can a full one, while a majority of each of its buckets' voters has room. Otherwise the error still comes at once.

**What that missed.** A worker fetched each file whole before anything asked for room. A file larger than its free space took the reserve, and its error counted as a failed disk, so it was tried for 30 s and ended with `58000`.
Another outside test of backups found that. A fetch now asks for room as it goes. The copies of sealed files already did.

**Test.** `tests/faults/test_restore_on_full_disks.py`.

**Cost.** None.
