# Without etcd, a coordinator's first commits failed in turn

**How it showed.** The last of twelve got its `58000` after 56 s.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each tried to register a writer, under one lock, until its own timeout.

**Fix.** A failed registration also fails those that have waited 2 s for it.

**Test.** `faults/test_delays.py`.

**Cost.** None.

**What failed.** Sharing only a try that began after the waiter came means two tries, which took 19 s in all.
