# A folder's date was read month first

**How it showed.** `day=03-04-2024/` was 4 March, even with `DATES 'dmy'`.
An outside test of the lake found it at c10d57bf.

**Cause.** It was read as a literal.

**Fix.** It is respelt as a file's value is, also where folders are skipped. So are the items of arrays of dates in CSV, JSON and Parquet.

**Test.** `tests/test_files_agree.py`.

**Cost.** Such a date needs `DATES`, or another that shows the order.
