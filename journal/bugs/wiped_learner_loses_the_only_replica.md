# A move lost a bucket's only replica

**How it showed.** With `replicas = 1`, a learner caught up, lost its disk, and was promoted before it had started again. A few seconds later nobody asked the former voter, and the table gave `58000` for good.

**Cause.** A promotion counts an answer for as long as the catalog knows of no new start. A former voter is kept only until the watermark passes the move.

**Fix.** The watermark passes such a promotion only once the bucket's voter has confirmed its heads again (`controller/src/handover.rs`).

**Test.** `test_the_only_replica_outlives_a_learner_that_loses_its_disk_before_its_promotion`, with a leader that runs on and one that restarts.

**Cost.** If the learner stays away, the watermark waits as for a long query: until it is replaced, and ten minutes more at most.

**What failed.** At first the leader that made the promotion pinned the version before it. The pin ended with that leader, so a restart of it still lost the bucket.
