# One bad value got its whole batch rejected

**How it showed.** One of 1,000 values was not UTF-8, and all went to `REJECTS`.
An outside test of the lake found it at c10d57bf.

**Cause.** Arrow's cast checks the whole buffer of a slice.

**Fix.** Bytes become text and JSON through views, which are checked one by one.

**Test.** `tests/test_parquet_values.py`.

**Cost.** None.
