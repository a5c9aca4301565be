# REJECTS did not set some bad rows aside

**How it showed.** A short first row without a header, or a date of another order in Parquet's text, failed the load.
An outside test of the lake found it at c10d57bf.

**Cause.** The width came from the first row, and Parquet's conversions failed a whole batch.

**Fix.** The width is the table's. A batch whose conversion fails is halved down to the row.

**Test.** `tests/test_parquet_values.py`.

**Cost.** None.
