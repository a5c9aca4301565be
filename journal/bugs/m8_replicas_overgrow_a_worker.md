# Tables of many buckets made a worker fail others' scans

**How it showed.** Beside 30 small tables of 8,192 buckets, a plain sum got `53200` each time on a worker of 320 MiB.
An outside test of limits found it at c10d57bf.

**Cause.** A replica takes up to 4 kB outside every limit, so the process counted as overgrown for good.

**Fix.** Every 5 s, the size from which it counts so is raised by what its replicas take.

**Test.** `test_costly_statements.py`.

**Cost.** A pass over the replicas.

**Since then.** A replica's lists no longer begin with room for four links and records. Beyond 4,096 replicas, the cache gives up 4 kB for each, up to half of its room, so a worker of the usual size stays within its limits.

**Still open.** 128,000 replicas take a worker with 64 + 16 MiB to 365 MiB. Keeping those within its limits would take replicas that are paged out, or refusing tables that work today.

**What failed.** Sparing queries that hold little, as in [m21](m21_top_of_arrays.md), mended the sum. A query of a few megabytes still waited until its timeout.

**The open bug's test was replaced.** With 16 tables a worker now takes 365 MiB against a limit of 336, which is too near to fail every time. The new one has 24 tables and the same limit.
