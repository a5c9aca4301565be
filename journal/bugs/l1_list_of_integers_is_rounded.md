# A list of integers was rounded beside a list of doubles

**How it showed.** `[9007199254740993]` in one file and `[0.5]` in another were read as doubles, and the first lost its last digit.
An outside test of the lake found it at c10d57bf.

**Cause.** The guard in `Output::stored` looked only at plain columns.

**Fix.** It checks the items of lists too.

**Test.** `tests/test_parquet_values.py`.

**Cost.** None.
