# A default, a view or an index's name ran as statements when a dump was restored

**How it showed.** A role that could make a table gained rights, when an admin restored `pg_dump`'s output with psql and without `ON_ERROR_STOP`:

- It became an admin by a default with `[1:e'1\']); ALTER ROLE ...'...]`. psql reads `:e` as a variable, and so ends the string at `\'`.
- It became one by a view with `E'a'`, a carriage return and `'\'` in a table's hint, which is never bound. For psql the second string continues the first, escapes and all.
- It became one by an index whose name, sent over HTTP, had a zero byte. pg_dump ended the definition there, so the next index's name stood outside the quotes.
- It became the owner of an admin's table `secret` in its schema, by `UNDROP TABLE t AS "secret<zero byte>"`. The dump had two tables of that name, and an `OWNER TO` for each.

It could also make every dump fail, by such an `UNDROP`, or by an empty name from Flight SQL's ingestion or from `CREATE TABLE ... AS SELECT 1 AS ""`.
And a view `FROM "t"x` was dumped as one of `ann.tx`.

**Cause.** Only views were made safe for psql, and not for its continued strings. `CREATE INDEX`, `UNDROP ... AS` and `colocate_with` did not check names, and the catalog's tables passed zero bytes on.

**Fix.** `pg_get_expr` treats a default as `pg_get_viewdef` does a view. No string may follow an `E'...'`, which never worked. A name that gains its schema is kept apart from its neighbours. Those three check names, and no new table or column has an empty one.
The catalog's tables show U+FFFD for a zero byte in a name, an option or a comment, so what earlier builds stored is harmless too.

**What failed.** Continued `E'...'` strings did work, so refusing them took away valid SQL. [One check](a_dump_passed_on_a_roles_own_spelling.md) has replaced that and the spaces.

**Test.** The tests of defaults, names and zero bytes in `tests/test_roles_and_operators.py`, and `test_no_part_of_a_roles_default_is_restored_as_a_statement` in `tests/tools/test_pg_dump.py`.

**Cost.** `pg_get_expr` shows `[1:2]` as `[1: 2]`. A table that already has such a name, or a view with such a string, fails `pg_dump` until it is renamed or dropped.
