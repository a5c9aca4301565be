# An empty file hides every `_day=` partition

**How it showed.** The load succeeds with no rows. 0.2.0 was right.
An outside test of the fixes found it.

**Cause.** `drop_hidden` takes such a folder for a column only if all files lie in one, empty ones too.

**Fix.** None yet.

**Test.** `tests/test_files_beside_others.py`, where it is expected to fail.
