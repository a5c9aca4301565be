# After `CREATE TABLE IF NOT EXISTS` had lost a race, policies and deletes had no effect

**How it showed.** An outside test of transactions had another session create the table first. The commit succeeded without its row security, policies and grants on columns. `SELECT`, `UPDATE`, `DELETE` and `DROP` missed the other's rows. 0.2.0 does the same.

**Cause.** The commit went on without its own table unless that had rows, an owner, a view or a grant on all of it. Everything else had gone to a table that was never published.

**Fix.** A read, a lock, a drop and every edit of its rights now make the commit need its own table too. So it gets `42P07`, and the next try finds the other's.

**Test.** `tests/test_ddl_conflicts.py`.

**Cost.** Of two transactions that race to create a table and then only read it, one fails.
