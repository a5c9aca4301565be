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
| The last nanosecond of a day before 1970 was in the next day | Arrow cuts towards 1970 | Nanoseconds are cut downwards, as those of `INT96` were. Such a time in a key is a microsecond earlier than before | `tests/test_parquet_values.py` |
| A query gave `{5000}` and `{5}` for five seconds in two files | Items of lists are counts, and their units were not compared | It is refused | `tests/test_parquet_values.py` |
| An export to a folder `run#1` got `58030` | The library takes no file of that name, and the folder was first looked for as a file | That error is passed over | `tests/test_rival_exports.py` |

## What stays, and why

- **`read_csv` takes the first line of a file of only text for its header.** Nothing in such a file tells a header from a row, and most have one. The line shows as the columns' names, and `header => false` keeps it.
- **Parquet's nanoseconds are cut, and those of text are rounded.** Text follows PostgreSQL. Rounding Parquet's too would move pandas' end of a day, 23:59:59.999999999, to the next day, and a feed would miss the keys that it has stored.
- **Any 16 fixed bytes are a `UUID`.** Older writers do not mark their UUIDs. No bit changes, and a `BYTEA` column or `types` takes them as bytes.
- **A folder above the place gives its column**, as `id=7` in `/lake/id=7/t`. Otherwise a load of `sales/year=2026/batch` would store other rows than a load of `sales` does for the same files.
- **A duration in a list, or in a column of numbers, is a count.** That is the number that the file holds, and there are no arrays of intervals.
- **A log that the role may not list counts as absent,** be it Delta's or a stream's. A refusal says nothing of what is there, and failing on it would close every place whose parent is not granted.
