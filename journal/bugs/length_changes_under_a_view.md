# A column could become a `CHAR(n)` under a materialized view, which answered by the old type

**How it showed.** A tester of operations changed a `TEXT` column to `CHAR(5)` under a view. That was let through, and the view then gave other lengths and matches than its own query.

**Cause.** A view is compiled from its own copy of the table's definition. A commit compared the types of the columns that it reads, but not their lengths or places.

**Fix.** It compares those too, and gives `2BP01`, as PostgreSQL does (`types/src/table/view.rs`). In the restore of a whole backup that has such a view, the view takes its table's type.

**Test.** `test_a_column_that_a_view_reads_keeps_its_length` in `test_views_harm_nobody.py`.

**Cost.** A `VARCHAR(n)` that a materialized view reads can no longer be made longer without dropping the view.

**What failed.** Nothing.

**Left.** A view under which an earlier build let such a change through kept the old type, [at first](view_over_a_retyped_column.md).
