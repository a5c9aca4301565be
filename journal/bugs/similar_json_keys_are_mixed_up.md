# Similar keys of JSON are mixed up

**How it showed.** Numbers under `t` became text because of a key `T`, so `max(t)` was 9 and not 10. The key `A-` was read as `A`.
An outside test of the fixes found it. 0.2.0 was right.

**Cause.** Types were merged as names came, before a later line showed them to be two columns. A last `-` counted as spacing.

**Fix.** `Spellings` keeps a type for each exact name, and merges at the end. That serves lines, files, folders and `--create`. A key that was taken for a column and later stands beside it is an error. See [Reading files together](../one-reading.md).

**Test.** `tests/test_similar_names.py`.

**Cost.** None.
