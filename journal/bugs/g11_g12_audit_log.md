# The audit log named the wrong user, and missed refused logins

**How it showed.** After `SET ROLE team`, an export was logged as the team's. A login that `-c role` or `CONNECTION LIMIT` turned away had only the line of a good one.
An outside test of rights found it at c10d57bf.

**Cause.** The export logged the current role. A login was logged once its password was right.

**Fix.** The export logs the session's user, as every other line does. A login is logged once it has a session, and otherwise as a refusal, over HTTP too.

**Test.** `tests/test_side_doors.py`.

**Cost.** None.
