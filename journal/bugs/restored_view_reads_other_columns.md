# A view that was restored by itself read other columns

**How it showed.** A tester of operations backed up a view, copied its table with the columns in another order, and restored the view. Its `name` then gave the table's `phone`, with no error.

**Cause.** A plain view reads by position, so that it follows renames, and a commit compares only how those columns are stored. That holds while the table is the same one. A restore binds the view to whichever has the name now.

**Fix.** Each column that the view reads must have the name and the type that it has in the backup. Otherwise the restore gets `2BP01`, as that of a materialized view does (`backup/src/restore.rs`).

**Test.** `test_a_view_that_is_restored_by_itself_reads_no_other_columns` in `test_restore.py`.

**Cost.** A view's tables must exist before its restore, and not only by the commit. The restore is also refused if such a column has been renamed since, as PostgreSQL's would be. That is a known issue, with `test_a_view_is_restored_by_itself_after_its_column_was_renamed`.

**What failed.** The first fix compared nothing if the table had the backup's id. A tester of that fix put a cluster back to a copy of its disks, where the next table got that id again.
That case is `test_a_view_reads_no_other_columns_on_a_cluster_that_was_put_back`.
