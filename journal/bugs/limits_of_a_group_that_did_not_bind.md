# `cpu_time` did not bind a merge, nor `concurrency` a slow query of no table

**How it showed.** Both were known issues, left by the fixes for long series and slow windows.

**Cause.** Only workers counted CPU time. A query that seemed trivial was never looked at again.

**Fix.** A coordinator meters its merges as a worker does its jobs. A query that has passed its group's queue, and has used half a second of CPU before its first rows, starts anew in that queue.

**Test.** `test_costly_statements.py`.

**Cost.** Such a query does up to two seconds of work twice, and is listed twice. One that has sent rows by then is still not counted.
