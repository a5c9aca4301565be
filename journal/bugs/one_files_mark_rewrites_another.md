# One file's decimal mark rewrites another's numbers

**How it showed.** Beside a file with `2,5`, a row of `9.5,1.250` is stored as 9.5 and 1250. The order of dates is forced likewise, and a folder `rate=1.250` becomes 1250. 0.2.0 was right.
An outside test of the fixes found it.

**Cause.** By reading: `settle` pools the evidence of one column, so a file casts no vote by its other columns. Folders' numbers pass through the files' spelling.

**Fix.** None yet.

**Test.** `tests/test_files_beside_others.py`, where it is expected to fail.
