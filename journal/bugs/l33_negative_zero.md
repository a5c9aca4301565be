# Negative zero was no integer

**How it showed.** A double of -0.0 failed a load into `INTEGER`.
An outside test of the lake found it at c10d57bf.

**Cause.** The check for a fraction compared in the total order.

**Fix.** Zero is added first.

**Test.** `tests/test_parquet_values.py`.

**Cost.** None.
