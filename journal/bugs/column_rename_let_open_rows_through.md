# A column's rename let rows that were under way through

**How it showed.** A column was renamed, copied to a new one and dropped, each in a transaction of its own. An `INSERT` that was
open from before the rename committed after the copy, and its value went with the drop. A NULL became the default of a new column
that had taken the name.

**Cause.** The [premise](t1_ddl_loses_concurrent_writes.md) of rows allowed a rename unless another column took the name, and said
nothing of a column in which they had only NULLs.

**Fix.** Rows rely on the name of each column that they have values in, as they do on their table's, and on no name passing to
another column.

**Test.** `test_the_rename_of_a_column_shuts_out_the_values_that_are_under_way` and the one after it in
`tests/test_ddl_conflicts.py`. The model of `tests/test_ddl_model.py` is as strict.

**Cost.** A block or a `COPY` that has values for a column fails with `40001` if that is renamed before the commit.
