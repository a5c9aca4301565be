# `DO NOTHING` kept another row than the first

**How it showed.** A tester of the clients found it. `INSERT INTO t (SELECT ... ORDER BY at DESC) ON CONFLICT DO NOTHING` stored the oldest row of each key, and PostgreSQL the newest.
So it did with the sort in a subquery, a `WITH` query or a view.

**Cause.** The proposed rows were numbered only if the outermost query had an `ORDER BY`.

**Fix.** They are always numbered (`sql/src/resolve/change/insert.rs`). `row_number() OVER ()` follows an inner order, and also that of an `unnest` or a series, which a search for sorts would have missed.

**Test.** `tests/slt/upsert_order.slt`.

**Cost.** The source of every `INSERT ... SELECT ... ON CONFLICT DO NOTHING` passes through one worker, also when it has no order. A `MERGE` does not. Three million rows that were all there took 2.6 s, against 0.16 s (one run each).
