# Migrations lost rows that others had committed

**How it showed.** A transaction that copied a table and dropped it, moved a column's values to a new column, or truncated,
destroyed rows that another session committed meanwhile. So did an `INSERT` that was open across the migration, even under `LOCK`.
Nobody got an error.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Edits were checked when they were written. At the commit a drop went by id alone, nothing asked whether rows had come
since, and added rows asked nothing of the definition.

**Fix.** A transaction gathers *premises* (`catalog/src/premises.rs`): facts about committed versions that its statements relied
on. Its coordinator checks them against the very version of each compare-and-swap, so the log has no new entry. `DROP`, `TRUNCATE`
and `DROP COLUMN` rely on the definition, and on no write since the statement or since the transaction first read the table. A
rename does so if the table was read. Rows rely on the table's name, and on their columns being neither dropped nor replaced by
namesakes. A statement by itself takes effect at its commit, so it yields to writers and is run again if the definition changed.

**Test.** `tests/test_ddl_conflicts.py`: the migrations, rows for a replaced column, harmless DDL, and each statement under a
feed. `tests/test_ddl_model.py` interleaves three sessions against a model.

**Cost.** A block, or a request of several statements, that drops or truncates fails with `40001` while the table is being written
to. So does a `COPY` that has values for a column that is dropped under it, or whose table is renamed. Coordinators of the earlier
build [do not check their own commits](t1_during_an_upgrade.md).

**What failed.** At first rows were refused after a rename only if another table had taken the name. But a rename is also how
writers are shut out before a copy, and a row that was committed between that copy and the drop was lost.
