# The search path does not skip a schema without USAGE: still open

**How it showed.** A role got `42501` for a table that PostgreSQL finds in the next schema. An outside test of SQL found it. 0.2.0 has it too.

**Cause.** Names are resolved without a role. No fix has been tried.

**Test.** `tests/test_search_path_rights.py`, expected to fail.
