# A read-only transaction could be made writable

**How it showed.** After its first query, `SET TRANSACTION READ WRITE` or a change of `default_transaction_read_only` let it write.

**Cause.** The mode was looked up for each statement, and nothing checked when it was changed.

**Fix.** As in PostgreSQL, `READ WRITE` is refused with `25001` after a query or a savepoint, and the default is for later transactions.

**Test.** In `tests/clients/test_outcomes.py`, `test_a_read_only_transaction_stays_so`.

**Cost.** None.
