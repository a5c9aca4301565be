# One load read 1.234 in two ways

**How it showed.** Of two files, the one that also had `2,50` stored 1234, and the other 1.234.
An outside test of the lake found it at c10d57bf.

**Cause.** Each file settled its own mark.

**Fix.** The statement does. See [One reading for all files](../one-reading.md).

**Test.** `tests/test_files_agree.py`.

**Cost.** The starts of up to 1,024 files are read first.
