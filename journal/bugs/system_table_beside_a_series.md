# A query of a system table with a series and a correlated subquery gets `XX000`: still open

**How it showed.** Five of about 5,400 random queries over `pg_namespace` failed with "number of columns(2) must match number of fields(1)". An outside test of other fixes found it, and it is older than those.
The same queries over an ordinary table pass.

**Cause.** Not traced. The subquery's outer rows are shared, which makes them a stage of their own (`planner/src/local.rs`). That stage and its reader probably disagree on its columns.

**Test.** `tests/sql/test_open_values.py`, expected to fail.
