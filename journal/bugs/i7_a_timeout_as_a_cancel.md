# A timeout was listed as the client's cancel

**How it showed.** A query that `statement_timeout` ended had a client that "went away". An outside trial of the console found it at c10d57bf.

**Cause.** The session's timer fired just before the coordinator's, and dropped the query.

**Fix.** The record has the session's deadline, and names it if it is dropped after that.

**Test.** `tests/test_console_truth.py`.

**Cost.** None.
