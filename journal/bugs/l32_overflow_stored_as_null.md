# A duration past the range was stored as NULL

**How it showed.** 2^63 - 1 milliseconds became NULL in an `INTERVAL`, and in a list of times.
An outside test of the lake found it at c10d57bf.

**Cause.** Printing casts to microseconds, with NULL for an overflow.

**Fix.** `stored_text` refuses new NULLs.

**Test.** `tests/test_parquet_values.py`.

**Cost.** None.
