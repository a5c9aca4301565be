# `mode` and some percentiles failed at three million values

**How it showed.** They got `53200`. It was a known issue of 0.2.0.

**Cause.** They sorted a list of the group's values in one call, which is bounded so that it can be cancelled.

**Fix.** For a large group, `mode` comes from an aggregate that counts each value. Intervals and long numerics go by ranges, as other percentiles do (`planner/src/distribute/percentile.rs`).

A series of over a million rows counts as large. A `uuid`, a `bytea`, a `jsonb` and a time go by a key that is in their order.

Any other group that the planner takes for small still gets a list, as do grouping sets and volatile values. A long list of numbers, dates, times or texts is sorted in runs,
between which a cancel is seen, so only the query's memory limits it (`sql/src/bounds/sorting.rs`).

**What is left.** A list of other values, such as arrays, rows or intervals, keeps its bound. Their keys are made in one call, which no cancel stops.

**Test.** `tests/sql/test_stored_forms.py`, `tests/sql/test_open_values.py` and `tests/slt/distributed/modes_and_percentiles.slt`. `tests/sql/test_open_aggregates.py` is expected to fail.

**Cost.** The rows are read again for each such call. The mode of a list of two million took 0.18 to 0.20 s for 0.14 to 0.16 s.
