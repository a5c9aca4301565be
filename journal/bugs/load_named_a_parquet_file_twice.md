# `berth load` named a bad Parquet file twice

**How it showed.** `cannot load t.parquet: cannot load t.parquet: ... time out of range`, since a load that fails is tried again file by file, to find the row. For one from S3, the second name was that of a temporary copy.

**Cause.** Both the loop over the files and the Parquet reader added the prefix.

**Fix.** The reader alone adds it, with the name that the user gave.

**Test.** `test_a_parquet_file_with_a_bad_time_is_named_once` in `tests/test_load_and_submit.py`.

**Cost.** None.
