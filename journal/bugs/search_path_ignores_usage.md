# The search path did not skip a schema without USAGE

**How it showed.** A role got `42501` for a table that PostgreSQL finds in the next schema. An outside test of SQL found it. 0.2.0 has it too.

**Cause.** Names were resolved without a role.

**Fix.** Before each statement, the session takes those schemas off the path that it hands on. So queries, DDL, `current_schema` and kept plans all follow one path.
A coordinator that had not yet heard of a grant would read another table in silence, so a session that skips a schema reads the catalog first.
A revocation needs no such read: the plan's own check refuses it.

A path of one schema is left as it is. PostgreSQL says that the table is missing, and the refusal tells more.

**What failed.** At first every statement made that read, so `SET` and `pg_cancel_backend` failed while the catalog was down. An outside test of the fix found it.

**Test.** `tests/test_search_path_rights.py`.

**Cost.** One more read of the catalog for each statement that may name a table, in a session that skips a schema. Not timed.
