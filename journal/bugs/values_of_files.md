# Smaller misreadings of files

An outside test of the lake saw or suspected these at c10d57bf.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `2024-04-03 - 10 PM` was noon, and `2024-04-03 - 1030` midnight | The dash was dropped only before a time with a colon, so SQL saw an offset | It is dropped after any whole date | `tests/test_files_agree.py` |
| A stream of Spark had the rows of its failed batches | `_spark_metadata` was not read | Files that it does not list are left out, with a notice. That costs one listing for each table that has Spark's names of files | `tests/test_files_agree.py` |
| UTF-16 that was cut inside a character ended in U+FFFD | The decoder replaces what it cannot read | A file that ends in that character, with no line end, is refused | `tests/test_files_agree.py` |
| Spark's intervals were numbers | Only Spark's own schema names them | That is read, for columns at the top | `tests/test_parquet_values.py` |
| An enum was `BYTEA` | The library gives bytes | It is text | `tests/test_parquet_values.py` |
| A delete by `timestamp_ns` took the rest of its microsecond | Keys were compared as timestamps | They are counts of nanoseconds | `tests/test_iceberg_histories.py` |
| The default of a map was `{"keys": ..., "values": ...}` | The metadata's JSON was passed on | Maps, structs and lists get the shape of values | `tests/test_iceberg_histories.py` |

## What stays, and why

- **`read_csv` takes the first line of a file of only text for its header.** Nothing in such a file tells a header from a row, and most have one. The line shows as the columns' names, and `header => false` keeps it.
- **Parquet's nanoseconds are cut, and those of text are rounded.** Text follows PostgreSQL. Rounding Parquet's too would move pandas' end of a day, 23:59:59.999999999, to the next day, and a feed would miss the keys that it has stored.
- **Any 16 fixed bytes are a `UUID`.** Older writers do not mark their UUIDs. No bit changes, and a `BYTEA` column or `types` takes them as bytes.
- **A folder above the place gives its column**, as `id=7` in `/lake/id=7/t`. Otherwise a load of `sales/year=2026/batch` would store other rows than a load of `sales` does for the same files.
