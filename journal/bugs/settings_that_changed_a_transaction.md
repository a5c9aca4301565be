# RESET ALL changed the isolation level, and pg_temp had no place on the search path

**How it showed.** `RESET ALL`, or a change of `default_transaction_isolation`, turned a `REPEATABLE READ` block into `READ
COMMITTED`. With `pg_temp` first on the search path, `CREATE TABLE` made a lasting table. `ROLLBACK TO` kept later cursors.

**Cause.** A block's modes were read from the session's settings each time. `pg_temp` was looked up as a schema of that name. A
savepoint did not know the cursors.

**Fix.** A block keeps its modes when defaults change. `pg_temp` on the path stands for the session's schema, there. A savepoint
notes its cursors.

**Test.** `tests/test_ddl_conflicts.py`: `test_a_block_keeps_its_isolation_level_when_settings_are_reset`, and those before and
after it.

**Cost.** None.
