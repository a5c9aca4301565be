# A restore that went on after an error ran a role's text as statements

**How it showed.** A role that could make a table or a view became an admin, when an admin restored `pg_dump`'s output with psql and without `ON_ERROR_STOP`:

- A table whose key was named `"a,b"` or `" a"` could not be made from its dump. Its `COPY` failed, and psql ran the rows: `; ALTER ROLE ann SUPERUSER;`.
- A view had `OPERATOR(\)` in a window that it did not use. psql dropped the rest of that line, with the start of a string, and ran the string's next line.

**Cause.** Options listed names without quotes, and psql reads rows as SQL whenever their `COPY` fails. The parser takes any token in `OPERATOR()`, and an unused window or a table's hint is never bound.

**Fix.** Such names are quoted. For pg_dump, a row that could be SQL starts with an octal escape: `COPY` reads the same value, and psql drops the line as an unknown command.
No statement may have a backslash outside quotes and comments, and no view an unknown `OPERATOR()`.

**What failed.** pg_dump was first told by its `application_name`. Under `PGAPPNAME=nightly` a role became an admin again, with a default that fails from some time on, and so fails its table's restore.
It is now told by `SET synchronize_seqscans TO off`, which it always sends.

**Test.** `test_no_row_is_run_as_a_statement_when_its_copy_fails` and `test_a_role_stores_nothing_that_a_dump_would_garble`.

**Cost.** Such rows are encoded twice, and are less easy to read in a dump. A stored view with such a backslash fails `pg_dump` until it is dropped.
