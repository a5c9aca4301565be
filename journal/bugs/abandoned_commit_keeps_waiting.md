# A commit went on waiting after its client had gone

**How it showed.** With two of three workers dead, a `COPY` of 60 MB whose client disconnected after its last row stayed active for 25 s, where 10 s are promised.

**Cause.** A commit runs in a task of its own, and heard only of a cancel or a timeout. Its 8 s without a quorum hid that, until [large flushes were given longer](load_starves_its_own_connections.md).

**Fix.** A commit is cancelled 6 s after nobody waits for it any more, by any protocol. At the end of an implicit block, the connection watches its socket from a commit's second second on.

**Test.** `faults/test_loads_without_a_quorum.py`.

**Cost.** A client that sends `COMMIT` and leaves without the answer loses a commit that needs over 6 s more. It was never confirmed.

**What failed.** Nothing.
