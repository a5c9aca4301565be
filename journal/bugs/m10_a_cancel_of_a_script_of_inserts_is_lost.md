# A cancel of a request of quick statements was lost

**How it showed.** A request of 100,000 plain `INSERT`s ran on after its cancel, and committed. An outside test of limits found it at c10d57bf.

**Cause.** Each statement had a token of its own. One that never waited did not look at it, and the next began with a fresh one.

**Fix.** A session's registration remembers a cancel, and passes it to each later statement, until the client has had all its answers.

**What else was weighed.** One token for a request would also have ended the held cursors that it had committed.

**Elsewhere.** Pipelines had the same fault, and have the same fix. HTTP and Flight SQL cancel by dropping the request.

**Test.** `tests/test_pipelines.py`: `test_a_cancel_between_two_statements_ends_their_request`.

**Cost.** None.
