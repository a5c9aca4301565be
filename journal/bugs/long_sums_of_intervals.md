# A sum of over 292 years of hours had days

**How it showed.** Two times 2,000,000 hours were `166666 days 16:00:00`, not `4000000:00:00`. The `epoch` was right, but `extract(hour ...)` was 16, a quotient had days too, and
adding the sum to a `timestamptz` went by the calendar. A million trips of three hours reach that. Adding two sums that came to as much was `22003`.

**Cause.** Arrow's interval counts nanoseconds in 64 bits, and PostgreSQL's microseconds. DataFusion's arithmetic on times takes no other type.

**Fix.** Blocks of 200,000 days' worth of hours are kept among the days, and the three unused digits count them (`functions/datetime/long_times.rs`). Whatever reads an interval's fields takes them
out again. The executor adds intervals itself, and gives Arrow plain days for a sum with a timestamp, so that those digits round nothing. No plan changes.

**Test.** `tests/slt/distributed/long_intervals.slt`.

**Cost.** `+` and `-` with an interval that is no constant make one more pass. Nanoseconds from an Arrow client are rounded to microseconds, where they were cut off.
During an upgrade, a worker of an earlier build reads such a sum as days, and may be a microsecond off.

**What is left.** Tables and constants [came later](long_intervals_in_tables.md), where the rest is listed.
