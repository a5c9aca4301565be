# A difference of timestamps was not an interval

**How it showed.** For two trips of 18 hours, `extract(hour FROM sum(ended - began))` was 12, not 36. `least(ended - began, '1 year')` was 360 days.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A difference was Arrow's duration, which was split into days and hours only when it was used.

**Fix.** It becomes an interval as it is bound (`typing/operators.rs`), and so does `time - time`. What only durations had, intervals now have
too: `avg` and `percentile_cont`. Their `sum` could wrap around, and now adds in 128 bits (`aggregate/interval_totals.rs`).

**Test.** `tests/slt/time_differences.slt`.

**Cost.** In Arrow results a difference is now months, days and nanoseconds. `min`, `max` and sorts take the slower way of intervals, which was not measured.

**Open.** Nanoseconds count 292 years. A sum with more hours gives them as days, rather than fail on every large table.
