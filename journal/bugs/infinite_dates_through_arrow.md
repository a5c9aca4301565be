# Infinite dates came in through Parquet and Arrow

**How it showed.** DuckDB's `'infinity'` was loaded. Its year was then 5881580, and the table's own COPY could not be read back.

**Who found it.** A tester of the clients.

**Cause.** Only text was held to the range of dates.

**Fix.** Arrow's dates and timestamps are too (`0A000`), and binary parameters and binary COPY (`22P02`).

**Test.** `test_an_infinite_date_does_not_come_in` in `tests/sql/test_stored_values.py`.

**Cost.** Such a file is refused. Rows that a table already has stay, and can be changed.
