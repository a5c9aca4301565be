# Restoring a dump ran statements that a role had hidden in it

**How it showed.** A role that could make a view became an admin, when an admin restored `pg_dump`'s output with psql. There were two ways:

- `SELECT 1e--; ALTER ROLE ann SUPERUSER; ...` has a comment for Berth. psql reads `1e-` as one token, and sees none.
- Over HTTP a string could have a zero byte. pg_dump ended the view's text there, so the next view's string stood outside the quotes.

A role could also spoil every dump. `FROM 'w'` made `pg_get_viewdef` fail, and after a stored `chr(0)` psql missed the end of a table's rows.

**Cause.** PostgreSQL prints a view from its tree, and has no zero bytes. Berth keeps the text as it was written, and only `COPY` refused them.

**Fix.** `pg_get_viewdef` puts a space wherever psql would join a word to the number or the colon before it (`sql/src/parse/relations.rs`). No statement and no stored text may have a zero byte, and
`COPY TO` escapes one. A new view cannot name a table by a string; in one that does, the name stays as it is.

**Test.** `test_no_part_of_a_roles_view_is_restored_as_a_statement` and the two after it, in `tests/tools/test_pg_dump.py`.

**Cost.** Each text that is stored is searched once. A view or a default with a zero byte now gives `42601`, and such a view fails `pg_dump` until it is dropped. A row that has one can be read and deleted,
but updated only if the byte goes, and a dump of it is not restored.
