# `mode` and some percentiles failed at three million values

**How it showed.** They got `53200`. It was a known issue of 0.2.0.

**Cause.** They sorted a list of the group's values in one call, which is bounded so that it can be cancelled.

**Fix.** For a large group, `mode` comes from an aggregate that counts each value. Intervals and long numerics go by ranges, as other percentiles do (`planner/src/distribute/percentile.rs`).

A series of over a million rows counts as large. A `uuid`, a `bytea`, a `jsonb` and a time go by a key that is in their order.

**What is left.** Any other group that the planner takes for small still gets a list. So do arrays, rows, grouping sets and volatile values.

**Test.** `tests/sql/test_stored_forms.py` and `tests/slt/distributed/modes_and_percentiles.slt`.

**Cost.** The rows are read again for each such call.
