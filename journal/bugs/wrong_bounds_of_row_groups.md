# A filter lost rows by Parquet's wrong bounds

**Found by** a reproduction from outside, with files of several writers.

**How it showed.** `WHERE x < 1.25` over `read_parquet` missed 1.00 in a file of pyarrow 3, and `x < 0` found nothing in one of Polars 1. The data files of an Iceberg table lost rows alike.

**Cause.** Every writer's least and greatest values were believed, but for `INT96` and some of the deprecated fields. Bounds in the wrong order, also a manifest's, counted as an empty range.

**Fix.** `lake/src/scan/bounds.rs` lists what is believed. Signed integers and booleans count from any writer. Text counts from the writers listed there, and unsigned integers and decimals in bytes only from Arrow and parquet-mr.
The deprecated fields, an unknown order and bounds in the wrong order never count. A manifest's bounds are used only for integers, dates, times and text, as before.

**Also weighed.** A list of the writers that are wrong: random files of four current writers showed one more at once. fastparquet takes the bounds of a `category` of integers from the order of its categories.
Judging by the bounds alone: a writer that merges pages as signed gives wrong bounds that look sound.

**Test.** `tests/test_parquet_bounds.py`.

**Cost.** Row groups are no longer skipped in files of fastparquet or of parquet-mr before 1.10, nor by unsigned integers and decimals in bytes in those of Polars, DuckDB and Berth itself, which writes over 18 digits so.
