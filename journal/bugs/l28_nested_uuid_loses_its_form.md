# A UUID in a list or a struct lost its dashes

**How it showed.** `inside ->> 'id'` equalled no UUID's text.
An outside test of the lake found it at c10d57bf.

**Cause.** Arrow's JSON has all bytes in hexadecimal.

**Fix.** Leaves that Parquet or Iceberg call a UUID become text first. Other values of 16 bytes, such as digests, stay as they were.

**Test.** `tests/test_parquet_values.py`.

**Cost.** None.
