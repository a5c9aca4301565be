# A restored view read another column of a view with a list of names

**How it showed.** Over `CREATE VIEW u (price, tax) AS SELECT n, m ...`, a view of `price` that was restored by itself, or from a dump after a rename, gave the tax. A tester of operations found it.

**Cause.** A view records which columns it reads by their names in the resolved query. There a source that is a view has its query's names, so none seemed to be read.

**Fix.** A restore and a dump take every column of such a source for read (`SeenColumn::may_be_read`). That serves the views that are stored already too.

**Test.** `test_a_restored_view_reads_no_other_column_of_a_view_with_a_list_of_names` in `test_restore.py`, and a case of `tools/test_pg_dump.py`.

**Cost.** A view's restore is refused if any column of a view under it has changed, read or not.

**What failed.** Nothing.
