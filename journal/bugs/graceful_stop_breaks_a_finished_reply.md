# A graceful stop broke a reply that was finished

**Who found it.** A reproduction from outside, which stopped coordinators under libpq clients.

**How it showed.** A statement that had been answered whole, even a committed `UPDATE`, got "SSL connection has been closed unexpectedly".

**Cause.** The coordinator ended TLS straight behind the reply. With over 32 kB in its buffer libpq reads on, meets that end, and drops what it has not parsed.

**Fix.** After a reply of that size over TLS, a stopping coordinator waits for the client's next message or its close, for up to 5 s from the reply's end. It then sends `57P01` as before.

**Also weighed.** Waiting after every reply, which would delay each stop beside a pool. Waiting until the client's kernel has all, which says nothing of what libpq has parsed.

**Test.** `tests/faults/test_delays.py`.

**Cost.** A stop may take 5 s longer. A client that takes longer than that over what the sockets' buffers hold still meets the end.
