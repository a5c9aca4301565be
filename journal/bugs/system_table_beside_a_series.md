# A query of a system table with a series and a correlated subquery got `XX000`

**How it showed.** Five of about 5,400 random queries over `pg_namespace` failed with "number of columns(2) must match number of fields(1)". An outside test of other fixes found it, and it is older than those.
The same queries over an ordinary table pass.

**Cause.** The subquery's outer rows are shared, which makes them a stage of their own, and the aggregate above them can then be in two stages too. A stage's reader took its schema from the tree's columns, which leave out aggregates' states.

**Fix.** It takes the schema of that stage's plan, as a fragment's reader does. A whole run of CI prompted that, when changes to the executor had made the error `22P02`.

**Test.** `tests/sql/test_local_stages.py`.
