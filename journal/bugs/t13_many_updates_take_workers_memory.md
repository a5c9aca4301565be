# A transaction of n updates took memory by the square of n

**How it showed.** 4,000 one-row `UPDATE`s in one transaction took 700 MiB on each replica of the bucket, and 8,000 took 2.4 GB.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each statement leaves a private head, whose contents listed all parts, and stayed until the transaction ended.

**Fix.** That of [s5](s5_idle_reader_takes_workers_memory.md): private heads are evicted like any other. A cursor that still reads one derives it again.

**Test.** `faults/test_uncounted_memory.py`.

**Cost.** None that was measured. Each statement still visits the parts of all before it, so the time of such a transaction grows as before.
