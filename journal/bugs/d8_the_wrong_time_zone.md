# Views and defaults were read in the reader's zone, and `date_trunc` of a date had none

**How it showed.** A view with `at >= '2024-01-01'` had other rows for a reader in Tokyo, and `DEFAULT '2024-01-01 00:00'` stored another
instant. `date_trunc('month', day) AT TIME ZONE ...` turned the wrong way. `date_bin` and series of dates had no zone either.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The catalog keeps a definition as text, which each statement read anew. The functions took a date for a `TIMESTAMP`.

**Fix.** `bind/instants.rs` finds the constants that are `TIMESTAMPTZ`s when a definition is made, and writes the creator's offset into
its text. Dates and timestamps beside an instant still go by the reader's zone, as in PostgreSQL. The functions take a date for an instant.
Outside UTC, `date_trunc` of a date is still computed on the date, so it skips rows and matches rollups as before. Views from earlier
builds keep their `TIMESTAMP` columns. So that `RANGE '2 months'` over such a month did not become a refusal outside UTC, a frame of
days or months now goes by local time, and is refused only for a value beside a change of the clocks.

**Test.** `tests/slt/stored_times.slt`, and `tests/sql/test_declared_types.py`.

**Cost.** No format changed. Making a definition takes one more job in a planner. Definitions from earlier builds have no zone to go by,
and are read as before. `CREATE OR REPLACE` of such a view is refused if a column would gain a zone: drop it first.

**What failed.** Keeping the zone beside the text was set aside: constants pass through the binder as bare text, and a dump would lose the zone.
