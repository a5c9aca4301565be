# A subquery's order was lost past an `unnest`

**How it showed.** A lookup above `SELECT unnest(stops) FROM (... ORDER BY seq)` shuffled an `array_agg`.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** An unnest had no known order, so none was restored after the join.

**Fix.** Over sorted rows, sets are numbered [as under `ORDER BY`](b3_sets_before_distinct_on.md).

**Test.** `tests/slt/distributed/item_order.slt`, under every override.

**Cost.** As there.
