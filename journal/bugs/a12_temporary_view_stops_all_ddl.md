# A stranger's temporary view stopped all DDL

**How it showed.** A temporary view of another session's temporary table outlived it when that coordinator ended. Every commit
with an edit then failed with `2BP01`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A session could name any `pg_temp_N`, and the drop of a temporary schema takes only its own tables.

**Fix.** `SearchPath::schemas_for` never gives another session's temporary schema, so nothing outside one can depend on it. The
drop is left as it is, since both builds must replay it alike.

**Test.** `tests/test_ddl_conflicts.py`: `test_no_session_names_the_temporary_tables_of_another`.

**Cost.** None.
