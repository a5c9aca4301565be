# A subquery changed which row `DO NOTHING` kept, and the order of `RETURNING`

**Who found it.** A tester of the clients, who compared with PostgreSQL.

**How it showed.** `INSERT ... SELECT k, (SELECT id ...) FROM unnest($1, $2) ON CONFLICT DO NOTHING` stored a later row of a key. `INSERT ... VALUES ... RETURNING`
with a subquery in a cell or in `RETURNING` gave its rows in another order, so a client that pairs them by position took other rows' ids.

**Cause.** A subquery becomes a join, and a list of `VALUES` that has one becomes a union. The rows were numbered only after that, or not at all.

**Fix.** In an `INSERT` with `DO NOTHING` or `RETURNING`, wherever a subquery meets rows that have an order, they are numbered before it and sorted after it
(`binder/src/bind/change/given_order.rs`). That reaches through subqueries in `FROM`, `WITH` queries and views. A join or a set operation that is written out still has no order.

The terms of `WHERE` that have no subquery go before the numbering. At first they came after it, and a tester showed that an ordered view was then computed whole: 150 times slower, or failing on rows that the filter leaves out.

**Open.** A function such as `unnest` in the select list loses its order beside a correlated subquery, if the query has a `FROM` (`tests/sql/test_open_values.py`).

**Test.** `tests/slt/given_order.slt`.

**Cost.** One more sort for such a statement. A term with a subquery no longer reaches into an ordered view. Other statements keep their plans.
