# One cancel across a short cut ends two statements: still open

**How it showed.** `pg_cancel_backend` ended a statement by way of the workers, and the session's next one when the link mended. An outside test of that detour found it.

**Cause.** The direct call that timed out was still queued, and names no statement. The detour stays, since without it such a query could not be stopped.

**Test.** None yet.
