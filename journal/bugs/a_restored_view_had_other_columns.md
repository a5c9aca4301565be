# A restored view had other columns than the one that was dumped

**How it showed.** `CREATE VIEW v (b, a) AS SELECT a, b FROM t` came back with `a` and `b` swapped, and so did a view whose table's columns had swapped names. A `*` took in columns that were added after the view was made.

**Cause.** pg_dump writes only the view's query. The list of names, and which columns the query had seen, are kept beside it in the catalog.

**Fix.** For pg_dump, a table whose columns have changed so is replaced by a subquery that gives them as they were. A query whose text does not show the view's names is put inside one that does.

**Test.** `test_a_restored_view_has_the_columns_that_it_had`.

**Cost.** Such views are longer in a dump. One that also names such a table's column with its schema fails to restore.
