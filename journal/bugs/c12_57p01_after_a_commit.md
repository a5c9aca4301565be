# A statement that had committed was answered by `57P01`

**How it showed.** `pg_terminate_backend` met a commit that was past its compare-and-swap. By the extended protocol the client got `57P01`,
which invites it to send the statement again.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The connection's loop obeyed the termination between Execute and Sync, and dropped the tag. Its other exits did the like: a
client that closed its sending side during a commit read `57014`, and so could one that cancelled while the reply to a `COMMIT` was flushed.

**Fix.** The connection knows when its last statement commits and the client has not been told. A Sync that has arrived is then answered
first, and any fatal error is `40003`. The tag alone would not do, since drivers raise an error that follows it before ReadyForQuery.

**Test.** In `tests/clients/test_outcomes.py`, `test_a_session_that_ends_during_its_commit_is_not_told_that_it_failed`.

**Cost.** None.
