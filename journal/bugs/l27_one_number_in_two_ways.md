# One load read 1.234 in two ways

**How it showed.** Of two files, the one that also had `2,50` stored 1234, and the other 1.234.
An outside test of the lake found it at c10d57bf.

**Cause.** A file took `1.234` for a fraction, whatever the others showed.

**Fix.** That is refused if a file with the same delimiter has decimal commas. See [Reading files together](../one-reading.md).

**Test.** `tests/test_files_agree.py`.

**Cost.** The starts of up to 1,024 files are read first.
