# A set's items lost their order

**How it showed.** `ARRAY(SELECT (SELECT name FROM tag WHERE id = x) FROM unnest(tags) x)` was shuffled.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** A subquery or a correlation becomes a join, and nothing numbered the items.

**Fix.** A function that stands alone in `FROM` of such a query gets a hidden ordinality and a sort, which is then treated as a subquery's `ORDER BY`. A series is sorted by its own value, so it is still made as it is read.

**A wrong guess.** Cases with `x IN (SELECT ...)` or `EXISTS` were recorded too, and failed: PostgreSQL makes a semi join of those, and itself loses the order.

**What is left.** `FROM t, unnest(a) x` is a join, and an `array_agg` over it may still have another order.

**Test.** `tests/slt/distributed/item_order.slt`, under every override.

**Cost.** A correlated `unnest` also makes a list of places, even under `EXISTS`, where the sort is dropped. That was not timed.
