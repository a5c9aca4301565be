# A group's cpu_time did not stop a slow function

**How it showed.** A moving `corr` took 30 s under a limit of 1 s.
An outside test of limits found it at c10d57bf.

**Cause.** CPU time was charged after each poll, and that poll did not end.

**Fix.** A long poll is charged every 30 ms, where it looks for a cancel.

**Test.** `test_costly_statements.py`.

**Cost.** Two uncontended locks for each poll.

**Elsewhere.** A merge on a coordinator is still bound by no `cpu_time`.
