# After 1 MiB, ROLLBACK TO repeated the error that it was to undo

**How it showed.** A large transaction made a savepoint, a table, and a duplicate key in it. `ROLLBACK TO` gave `23505` again. So it did
after the timeout of a `SELECT` of own rows. A tester of the core found it.

**Cause.** Any error of the private links dropped the load, since the segments that travelled with them were nowhere else.

**Fix.** The load [keeps those segments](own_rows_of_a_table_that_the_base_lacks.md), and moves its private heads only once the links
have their quorums. So links that fail leave it as it was. The commit checks every key again, as it always did.

**Test.** The first two `test_rollback_to_*` in `tests/test_large_transactions.py`.

**Cost.** A copy of the private heads for each view. An error or a cancel while rows are being encoded or staged still ends a large
transaction, since some of its rows may then be nowhere. That is a known issue, with `test_rollback_to_goes_on_after_a_timeout_while_rows_are_staged`.
