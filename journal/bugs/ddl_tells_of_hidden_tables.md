# DDL told a stranger of hidden tables, and could take their names

**How it showed.** `DROP SCHEMA` and `DROP TABLE` named hidden tables and views in their errors and notices, as did `colocate_with`, and other statements told their kind. `public."hr.next"` took the name `hr.next`. A dropped namesake showed a hidden table's size in the system's tables. A tester of logins and grants found these.

**Cause.** The right to DDL was checked after the statement had run. A table's key is its schema and name with a dot between, and in `public` its name alone.

**Fix.** Those statements first ask whether the role sees the table, or owns its schema. A name with a dot in `public` needs `CREATE` on the schema that it begins with, if there is one. A row of the system's tables is shown by the very table that it is about.

**Test.** `test_ddl_tells_nothing_of_hidden_tables_and_takes_none_of_their_names` and those after it, in `test_shared_by_roles.py`.

**Cost.** None.

**What failed.** Nothing.
