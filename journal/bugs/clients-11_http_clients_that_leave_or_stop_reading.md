# HTTP clients that left, or stopped reading, kept their work (clients-11, clients-1)

**How it showed.** A query ran on after its client had closed the socket, if any byte followed the request. An unread reply kept its memory for good. An outside test of clients found both at c10d57bf.

**Cause.** hyper does not read a socket while it has unused bytes, and has no timeout on writes.

**Fix.** The listener watches for the close by itself, and a write that stalls for a minute fails, as in PostgreSQL's protocol.

**What is left.** An HTTP/2 client that reads its socket but gives a reply no window is not covered.

**Test.** `tests/test_http_leavers.py`.

**Cost.** A second file descriptor for each HTTP connection.
