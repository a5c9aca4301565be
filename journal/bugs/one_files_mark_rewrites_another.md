# One file's decimal mark rewrites another's numbers

**How it showed.** Beside a file with `2,5`, a row of `9.5,1.250` was stored as 9.5 and 1250. The order of dates was forced likewise, and a folder `rate=1.250` became 1250.
An outside test of the fixes found it. 0.2.0 was right.

**Cause.** A column's evidence was pooled over all files, and folders' numbers were read by the result.

**Fix.** No file is read by another's evidence, and a folder's number by nobody's. See [Reading files together](../one-reading.md).

**Test.** `tests/test_files_beside_others.py` and `tests/test_mixed_files.py`.

**Cost.** A file whose dates all have two readings needs `DATES`, as in 0.2.0.
