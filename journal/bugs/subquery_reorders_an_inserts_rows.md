# A subquery changed which row `DO NOTHING` kept, and the order of `RETURNING`

**Who found it.** A tester of the clients, who compared with PostgreSQL.

**How it showed.** `INSERT ... SELECT k, (SELECT id ...) FROM unnest($1, $2) ON CONFLICT DO NOTHING` stored a later row of a key. `INSERT ... VALUES ... RETURNING`
with a subquery in a cell or in `RETURNING` gave its rows in another order, so a client that pairs them by position took other rows' ids.

**Cause.** A subquery becomes a join, and a list of `VALUES` that has one becomes a union. The rows were numbered only after that, or not at all.

**Fix.** In an `INSERT` with `DO NOTHING` or `RETURNING`, wherever a subquery meets rows that have an order, they are numbered before it and sorted after it
(`binder/src/bind/change/given_order.rs`). That reaches through subqueries in `FROM`, `WITH` queries and views. A join or a set operation that is written out still has no order.

**Test.** `tests/slt/given_order.slt`.

**Cost.** One more sort for such a statement. Others keep their plans.
