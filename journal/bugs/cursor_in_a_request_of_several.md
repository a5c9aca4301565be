# `DECLARE` and `LOCK` got `25P01` in a request of several statements

**How it showed.** `DECLARE c CURSOR FOR ...; FETCH 1 FROM c` was refused, which PostgreSQL runs. A tester of the clients saw it, and its developer found `LOCK` to do the same.

**Cause.** Both asked for a `BEGIN`, though such a request is a transaction too.

**Fix.** The simple protocol and HTTP tell the session when a request has several statements, and one check serves both.

**Test.** `test_a_request_of_several_statements_may_declare_a_cursor_and_lock_a_table` in `tests/clients/test_sessions.py`.

**Cost.** None.

**What failed.** Nothing.
