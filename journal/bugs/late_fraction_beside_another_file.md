# A file with a late fraction is refused beside another

**How it showed.** A column has 0 for 20 MB, and then `1,5`. Beside a second file the load gets `22P04`. 0.2.0 was right.
An outside test of the fixes found it.

**Cause.** By reading: with no evidence in the files' starts, `settle` fixes the column as plain.

**Fix.** None yet.

**Test.** `tests/test_files_beside_others.py`, where it is expected to fail.
