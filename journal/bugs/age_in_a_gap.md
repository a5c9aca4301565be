# `age` was an hour off for a time that the clocks skip

**How it showed.** In São Paulo, `age(date '2018-11-05', date '2018-11-04')` gave a day for PostgreSQL's 23 hours. So did a skipped local time beside a `TIMESTAMPTZ`.

**Who found it.** A tester.

**Cause.** PostgreSQL makes instants of these first, which moves them past the gap. We took them as they were.

**Fix.** They are cast so too (`as_instants` in `sql/src/typing/common_type.rs`).

**Test.** The last query of `tests/slt/time_zones.slt`.

**Cost.** Outside UTC, two conversions for each date.

**Later.** Of two instants in the repeated hour whose local times are in the other order, PostgreSQL gives `-1 mons +30 days 23:45:00`, and Berth gave `-00:15:00`. The function now
gets the instants and the zone, and takes its sign from the instants. `tests/slt/old_and_repeated_times.slt` has the case.
