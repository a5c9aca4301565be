# One cancel across a short cut ended two statements

**How it showed.** `pg_cancel_backend` ended a statement by way of the workers, and the session's next one when the link mended. An outside test of that detour found it.

**Cause.** The direct call that timed out was still queued, and names no statement. A driver's cancel had the same flaw, and up to five workers each brought a copy of it.

**Fix.** All copies of a signal have one nonce, and a session passes over those that it has seen.

**Not chosen.** A signal that named the statement would miss a script, which has gone on to its next statement by then.

**Test.** `faults/test_cancels.py`.

**Cost.** None. 0.2.0 neither sends nor passes on a nonce, so beside it a cancel is as it was.
