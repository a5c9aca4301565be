# A value that had served as a key came out changed, or in the wrong order

**How it showed.** A correlated subquery saw 0 for an outer -0, so `atan2(o.f, -1)` had the wrong sign. `array_agg(DISTINCT j)` put the `jsonb` 10 before 2.
A volatile group key of `36 hours` was shown as `1 day 12:00:00`, and `nullif` of a volatile interval could give the value that it was to remove.
`rank() OVER (ORDER BY x)` was `0A000` for an interval, a difference of timestamps, a time, a row or a `bytea`, and so was `max` of arrays of intervals.
`count(DISTINCT tags)` of 60,000 short arrays asked for over 512 MiB.

**Cause.** A subquery's domain is a `GROUP BY`, which has one zero. `jsonb` had a key for equality, but none for order. The [canonical values](d12_equal_values_are_told_apart.md)
needed the value twice, and so either drew twice or showed the key. DataFusion wants a type for the offsets of a `RANGE` that has none, and counts an array as its whole batch.

**Fix.** Where a subquery does more with an outer float than compare sums of it, whether it is -0 is one more argument (`sql/src/rewrite/outer_zeros.rs`).
`jsonb` has a sort key in PostgreSQL's order. A volatile key is computed below the grouping, and `nullif` is one call. Such a `RANGE` becomes `GROUPS`, such a `max`
becomes `first_value` in that order, and distinct arrays are counted by their `order_key`.

**Test.** `tests/slt/distributed/key_orders.slt`, and `tests/sql/test_arrays.py`.

**Cost.** Such a subquery prints each outer float once, and joins on one more column.
