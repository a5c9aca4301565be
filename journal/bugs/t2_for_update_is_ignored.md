# FOR UPDATE was ignored

**How it showed.** Two sessions read a balance under it, wrote it back and committed, and one deposit was gone.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Nothing looked at a query's locking clauses.

**Fix.** `SELECT ... FOR [NO KEY] UPDATE` of one table is a change that replaces its rows by themselves
(`resolve/change/lock.rs`), so the later of two transactions gets `40001`. As a transaction by itself it writes nothing. All other
forms fail with `0A000`: joins, views, `WITH`, subqueries, cursors, `FOR SHARE` and `SKIP LOCKED`.

**Test.** `test_a_block_fails_if_a_row_that_it_read_for_update_is_changed` and the one after it in `tests/test_changes.py`, and
`tests/slt/locks.slt`.

**Cost.** The rows are written again, and the result is held in memory. It needs the `UPDATE` privilege, as in PostgreSQL. A plain
view that an older build stored with such a clause cannot be read until it is replaced.
