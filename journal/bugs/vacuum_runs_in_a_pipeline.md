# `VACUUM` and `DISCARD ALL` ran inside a pipeline's transaction

**How it showed.** After a `SELECT` or a `SET` with no `Sync`, both ran. PostgreSQL 15 gives `25001`.

**Cause.** Four checks each had their own idea of a transaction that has begun, and none knew of pipelines.

**Fix.** `Statement::outside_transactions` names such statements, and one check runs before any. An Execute marks its transaction as begun.
We asked PostgreSQL 15 about the edges. It commits `DISCARD ALL` at once, so a later error does not undo it. We guessed the same of
`VACUUM`, wrongly: a second `VACUUM` in a pipeline is refused. Berth does both as it does.

PostgreSQL also refuses them in a simple query of several statements. So does Berth now.
Its own statements, such as `CREATE SNAPSHOT`, still run there if nothing has been written, since scripts may rely on that and no row can be lost by it.

**Test.** `tests/test_pipelines.py`.
