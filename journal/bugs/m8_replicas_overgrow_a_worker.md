# Tables of many buckets made a worker fail others' scans

**How it showed.** Beside 30 small tables of 8,192 buckets, a plain sum got `53200` each time on a worker of 320 MiB.
An outside test of limits found it at c10d57bf.

**Cause.** A replica takes up to 4 kB outside every limit, so the process counted as overgrown for good.

**Fix.** Every 5 s, the size from which it counts so is raised by what its replicas take.

**Test.** `test_costly_statements.py`.

**Cost.** A pass over the replicas. They still take memory beyond `memory` and `cache`.

**What failed.** Sparing queries that hold little, as in [m21](m21_top_of_arrays.md), mended the sum. A query of a few megabytes still waited until its timeout.
