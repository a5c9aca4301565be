# A zone's name before its offset, or seven digits, moved a time

**Found by** a trial from outside of how other programs write times.

| How it showed | Cause | Fix |
|---|---|---|
| `10:30 CET+0100` was stored 101 hours late, and `EST-05:00` with its sign reversed | SQL takes a word before an offset for a zone of POSIX. Only `GMT`, `UTC` and `UT` were mended | The offset counts after any word but a month's. `CET-1` may be meant as POSIX has it, and is refused |
| `10:30 p.m.-05:00` was 05:30 UTC, and `10:30PMEST-05:00` lost its PM | The half of the day was taken for a zone, or for part of one | Both are refused |
| IBM i's `1240403` was in the year 124, and the ordinal `2021101` in 202 | SQL takes all but four digits for the year | Seven digits are refused, since they have both readings |

**Open.** A `TIME` loses the PM of `04:15:00 PM-05:00`, as in PostgreSQL (`tests/test_load_guesses.py`).

**Test.** The cases of offsets and of seven digits in `tests/test_files_agree.py`, and those in `lake/src/formats/spelling.rs`.

**Cost.** The refusals.
