# Aggregates passed over `DISTINCT`, and approximate ones failed on infinities

**How it showed.** `approx_percentile_cont(DISTINCT x, 0.5)` counted repeats (z22). `approx_median` of 1, 2 and Infinity was NaN (z23).
`approx_distinct` of a float got `0A000` (z28).

**Cause.** DataFusion leaves `DISTINCT` to each accumulator, and we had listed those that were seen to ignore it, one at a time.
Its t-digest averages whatever it is given.

**What a sweep found.** We compared each aggregate, over 19 types and in eight forms of group and window, with itself over a
`DISTINCT` subquery. We expected only the reported one. These were wrong too:

| Call | Why |
|---|---|
| `nth_value(DISTINCT x, 2 ORDER BY x)` | It ignored the word |
| `max_by(DISTINCT a, a)` of arrays | `DISTINCT` put a key for equality where one for order was needed |
| `json_agg` and `array_agg` with `DISTINCT` in a window, and `json_object_agg` anywhere | They compared texts, so 1.0 and 1.00 were two values |
| A weight that is NaN or negative | The row was dropped |

**Fix.** `rules/checks.rs` lists the aggregates that repeats do not change, and those that drop them. Any other is refused,
so a new one fails closed.

- To refuse `approx_percentile_cont(DISTINCT ...)` was shorter. But a materialized view could be made of it, and must still open.
  It shares the set of floats that the variances had.
- To refuse `json_object_agg(DISTINCT ...)` of `jsonb` or numerics would have broken a common query for a rare fault. It keeps each member beside its pair of values.
- The digest gets only finite values. The weights of -Infinity, Infinity and NaN are three more numbers of the state, and the rank
  decides which of the four parts answers. To refuse them would fail a whole dashboard for one bad row.
- `approx_distinct` counts the bits of a float, after -0 and the NaNs are made one each.

The state's new form needs no feature version: a query runs on one build, and summaries on disk are those of one build.

**Test.** `tests/sql/test_distinct_aggregates.py`.
