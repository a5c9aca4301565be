# dbt's incremental models fail with grants, or a wider first column: still open

**How it showed.** Both get `0A000`, from the second run on. An outside test of clients found it. 0.2.0 has it too.

**Cause.** There is no `information_schema.role_table_grants`. And dbt widens a column by replacing it, while a table's first column is its bucket key by default.

**Test.** `tests/test_dbt_statements.py`, expected to fail.
