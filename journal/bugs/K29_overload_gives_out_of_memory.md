# Under overload, a small worker failed queries with `53200`

**How it showed.** Monday's runs had a few. Eighty clients with groups and joins, on one worker of 150 MiB and 16 threads, got four in 122 queries.

**Cause.** An overgrown worker stops the queries that have read much. It blamed each, though it was their number that had filled it.

**Fix.** Beside other queries, one that holds less than half of what is reserved counts as crowded out. It queues for memory, and gets `53000` if that does not come.

**Test.** `crates/exec/src/memory/mod.rs`. The overload itself shows it only by chance, so it is not among the tests.

**Cost.** A query whose growth is not counted may be tried again for some time, while others run.
