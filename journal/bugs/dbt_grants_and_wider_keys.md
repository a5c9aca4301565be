# dbt's incremental models failed with grants, or a wider first column

**How it showed.** Both got `0A000`, from the second run on. An outside test of clients found it. 0.2.0 has it too.

**Cause.** There was no `information_schema.role_table_grants`. And dbt widens a column by replacing it, while a table's first column is its bucket key by default.

**Fix.** That view and `table_privileges` list the grants that `system.grants` shows to the same role. A transaction that has added columns may drop one of the bucket key:
the last new one takes its place, by the same copy as `ALTER TABLE ... SET (bucket_by)`.

Any other drop of a bucket key is still refused. Berth would have to guess a key, and copy a table of any size to it.

**What failed.** The first fix worked only for admins, since the copy had no owner when its `ALTER` was checked, and only with one added column. An outside test with dbt found both.

**Under a view.** `DROP COLUMN ... CASCADE` got `2BP01` if a view read the column, since the word was passed over. It now drops those views, and the views that read them. A policy that reads the column still refuses the drop.
At first another role's view got `42501`. It now goes as it does with its table.
An outside test found that a view of the whole row goes too, which PostgreSQL keeps. Here its text names each field, so it cannot outlive one. That is left.

**Test.** `tests/test_dbt_statements.py`. The open bug's test dropped the column in a transaction of its own, which dbt does not do, and which is still refused.

**Cost.** That drop copies the table, and conflicts with its writers. dbt has just updated every row of it.
