# A good copy was never read if the damaged file was moved aside

**How it showed.** An outside test of disks found it at 0.2.0. After `mv` and a copy, queries failed until a restart.

**Cause.** Scans keep files open. The new file was hashed by its path, and the old one was read.

**Fix.** `recover_file` closes the old one.

**Test.** `tests/faults/test_files_put_back.py`.

**Cost.** None.
