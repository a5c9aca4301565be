# `mode` and some percentiles failed at three million values

**How it showed.** They got `53200`. It was a known issue of 0.2.0.

**Cause.** They sorted a list of the group's values in one call, which is bounded so that it can be cancelled.

**Fix.** For a large group, `mode` comes from an aggregate that counts each value. Intervals and long numerics go by ranges, as other percentiles do (`planner/src/distribute/percentile.rs`).

**What is left.** A group that the planner takes for small, as one of `generate_series`, still gets a list. So do other types, grouping sets and volatile values.

**Test.** `tests/sql/test_stored_forms.py` and `tests/slt/distributed/modes_and_percentiles.slt`.

**Cost.** The rows are read again for each such call.
