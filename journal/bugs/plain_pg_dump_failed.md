# Plain pg_dump failed on any database

**How it showed.** `definition of view "advice" appears to be empty`. With `-N system` the dump was made, but psql could not restore a view that named a table without its schema, or the comment on `public`. The dump also revoked the use of `public`.

**Cause.** pg_dump leaves out only PostgreSQL's own schemas, so it took `system` for the user's. `pg_get_viewdef` gave a view's text as it was written, and a dump is restored with no search path. `public` had neither PostgreSQL's comment nor its grant in the catalog.

**Fix.** `system` and its tables are members of a built-in extension, which pg_dump passes over. `pg_get_viewdef` writes the schema before each name that would now mean another table, as PostgreSQL does. `pg_namespace` shows the usual comment, and whether all may use a schema.

**Test.** `test_a_whole_database_is_dumped_and_restored` in `tests/tools/test_pg_dump.py`.

**Cost.** `pg_extension` has one row, `berth`.
