# A terminated session could run one more statement

**How it showed.** Once, on a host with three runnable threads for each core: a statement succeeded after `pg_terminate_backend` had returned.

**Cause.** Found by reading. A session waited for its next message and for its termination together, and looked at the message first. If its task did not run until both had come, the message won.

**Fix.** It looks at the termination first.

**Test.** `test_a_session_is_seen_cancelled_and_ended_through_another_coordinator` in `clients/test_sessions.py`, which is where it showed. Without the fix it fails only if that task is starved,
which `a_terminated_session_runs_no_statement_that_came_before_its_task_ran` in `frontend/src/tests.rs` arranges.

**Cost.** None.
