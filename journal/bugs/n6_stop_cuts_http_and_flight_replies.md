# A graceful stop cut replies over HTTP and Flight SQL

**How it showed.** A client that was two seconds behind got a broken connection, also for a committed `UPDATE`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The drain waited for sessions and queries, which end before the reply has left.

**Fix.** It then shuts down gracefully each HTTP connection that had logged in before the stop, and waits for those. Strangers and latecomers hold up nothing.

**Test.** `faults/test_delays.py`.

**Cost.** A client that does not read, or an HTTP/2 client that is slow to answer a ping, holds up the stop, for `drain-timeout` at most.

**What failed.** Nothing.
