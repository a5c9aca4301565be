# A statement whose session was terminated got `57014`

**How it showed.** A tester of the clients ended a session in a pipeline with `pg_terminate_backend`. It got the error of a cancel, and in the simple protocol was even told that it was ready, before `57P01`.

**Cause.** A termination cancels the running statement, whose error was reported like any other. One that came between two statements of a request cancelled neither.

**Fix.** A cancel in a terminated session ends it with `57P01`, and each later statement starts cancelled. One that may have committed gets `40003`, as before.

**Test.** `test_a_statement_whose_session_is_terminated_is_told_so` in `tests/clients/test_outcomes.py`. The gap between two statements is too short to test.

**Cost.** None.

**What failed.** Nothing.
