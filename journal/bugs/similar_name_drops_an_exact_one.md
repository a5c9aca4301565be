# A similar name drops or overrides the exact one in a load

**How it showed.** To `IGNORE` `user_name` also emptied `username`. With a list of columns, `eventDate` in a file was stored in place of `event_date` in its path.
An outside test of the fixes found it. 0.2.0 was right.

**Cause.** `IGNORE` was matched without the table's names, and a file's names without its folders'.

**Fix.** The closest name wins among all of them, and a tie is refused. See [Reading files together](../one-reading.md).

**Test.** `tests/test_similar_names.py` and `tests/test_mixed_files.py`.

**Cost.** With `IGNORE`, files of CSV are opened once more before the statement runs.
