# Durations lost their units

**Found by** reproductions from outside, two of them of limits that the manual stated.

| How it showed | Cause | Fix |
|---|---|---|
| 90 seconds were 90 from one file and 90,000 from another, in one `BIGINT` column or array | A duration was stored as its count, in the file's unit | `--duration-unit` names the unit, or the load is refused. A float takes a fraction of it. So is a stream of Arrow, and pandas' periods are no numbers either |
| A list of durations was a list of such counts | No array holds intervals | It is `JSONB`, as other nested durations are. The comparison of files' units is gone |
| fastparquet's 90 minutes were the time 01:30 | It marks durations as times of day | Its times are durations. Only pandas' `ns` and `us` are read: it writes seconds unconverted, which it misreads itself |
| `1-02` was 14 months | SQL reads it so, and Slurm as 26 hours | It needs `--duration-unit days`, or a sign |

Nanoseconds are still cut, as in PostgreSQL and DuckDB.

**Undone.** After `--create`, 0.10 and 0.20 do not add up to 0.3, since a fraction becomes a double. A plain `NUMERIC` was tried, and a tester showed it to be worse: exports had text, whose greatest of 9.5 and 10.5 is 9.5, a load took three times as long, and `ln` over a hundred times. A `DECIMAL(p,s)` would round tomorrow's file. So this is open.

**Test.** `tests/test_durations_in_files.py`, and `tests/test_load_guesses.py`.

**Cost.** The refusals above.
