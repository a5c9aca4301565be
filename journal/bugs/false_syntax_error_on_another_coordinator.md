# A statement got a false syntax error just after another coordinator's DDL

**How it showed.** After `ADD COLUMN` on one coordinator, `INSERT ... SELECT` on another got `42601` for too many expressions. So did a `UNION` over `SELECT *`. An outside test of operators' tools found it. 0.2.0 has it too.

**Cause.** A statement is planned on the cached catalog, and again on the newest if that fails. `42601` and `54001` were left out, as errors of the text alone. But both can come of a definition.

**Fix.** They are planned again too, if a definition or a right has changed. While the catalog cannot be read, they are reported as before.

**Test.** `test_a_column_that_another_coordinator_has_just_added_is_no_syntax_error` in `test_session_and_catalog.py`. None has the case of `54001`.

**Cost.** Such an error takes a read of the catalog, and in an outage that read's wait.
