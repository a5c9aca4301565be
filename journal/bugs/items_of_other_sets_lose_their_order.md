# A constant array's items lost their order, as did items under other operators

**How it showed.** `array_agg(x) FROM t, unnest(ARRAY[2, 1]) x GROUP BY k` gave `{1,2}`. An outside test of [the first fix](b22_items_beside_a_table.md) found it.
Unions, windows, a join's right side, joined series, materialized views and submitted plans were known to do the same.

**Cause.** A constant set got no serials, since alone it comes in one stream. And the sort by serials rose only through a join's left side.

**Fix.** A constant set or a series is numbered where it first meets other rows (`planner/src/import/serials.rs`). The serials then rise through:

| Operator | The order above it |
|---|---|
| A join | The left side's, then the right's. In a product the left rows are numbered too, so that each row's items stay together |
| A union, or a full join on false | The arm's number, then that arm's serials |
| A `LATERAL` subquery | The outer row's, then the subquery's |
| A `WITH` query that is evaluated once | Its own, as further columns |
| A window without an `ORDER BY` | Its input's. A call that depends on the order, such as `row_number`, goes by the serials |

Materialized views, queries of the system tables and submitted bodies are numbered too.

**What failed.** Numbering the left rows of every join would put the items in the order of the table that they are looked up in. So only a product's are.

Rows with serials can be made only once, and an aggregate with two different `ORDER BY`s read its rows twice: it got `0A000`, already after the first fix. It now shares them.

An outside test of the fix found two more cases. A series that a correlated subquery is run for was shared before it was numbered. And a percentile shares its list with an `array_agg` of the same value,
so that list was taken to need no order. Now it needs none only if nothing else reads it.

**Not promised.** PostgreSQL itself mixed the items in 18 of the test's first 29 queries. So the rest is left to the plan here too: a window with its own `ORDER BY`, the exchanges between
submitted fragments, and a submitted body that would have to share its numbered rows.

**What is left.** A recursive term that would have to share them gets `0A000`, as for a correlated `FULL JOIN` of two series. That worked before, and an outside test of the fix found it.
Planning such terms without serials was tried and undone: another test showed that it silently mixed the items of terms that had been right. `tests/sql/test_open_values.py` has both.

**Test.** `tests/slt/distributed/sets_among_rows.slt`, under every override, and `tests/plans/test_same_as_sql.py`. Random nests of these operators gave PostgreSQL's items, in some order, and no new error.

**Cost.** Three runs of each build in turn, over two million rows on a busy machine: lists of a constant array took 0.35, 0.43 and 0.16 s for 0.21, 0.14 and 0.14 s.
A `row_number` for each array's items took 0.45, 0.26 and 0.18 s for 0.22, 0.22 and 0.17 s. A query with serials is run again each time, where its result was kept.
