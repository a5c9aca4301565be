# A commit that waited for the keepers ignored its cancel

**How it showed.** With two of three workers down, a cancelled `DROP TABLE` waited for them, and committed. An outside check of clients' records found it. No release had it with etcd.

**Cause.** A commit counted as on its way once it was in the appender's queue. The appender now waits for the keepers before it sends anything.

**Fix.** An interrupt withdraws it until the appender takes it (`drive` in `writer/src/runner.rs`).

**Test.** `test_a_commit_that_waits_for_the_keepers_obeys_its_timeout`.

**Cost.** None.
