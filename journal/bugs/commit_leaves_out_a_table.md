# A commit left out a table that `IF NOT EXISTS` had made

**How it showed.** `BEGIN; ALTER TABLE log RENAME TO log_old; CREATE TABLE IF NOT EXISTS log ...; COMMIT` succeeded, and there was no `log`. Where that table was temporary, the session's next `DELETE` took the rows of the lasting one of its name. A tester of the core found it.

**Cause.** Such a table gives way to a rival that has taken its name by the commit. Only a `DROP` by the transaction itself counted as freeing the name.

**Fix.** The name is looked up in the catalog as the transaction's earlier edits leave it (`Snapshot::without_taken_names`).

**Test.** `test_if_not_exists_makes_a_table_under_a_name_that_its_transaction_has_freed` in `test_ddl.py`.

**Cost.** Those edits are applied once more for each such name that the catalog has.

**What failed.** Nothing.
