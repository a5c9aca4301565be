# A move lost a bucket's only replica

**How it showed.** With `replicas = 1`, a learner caught up, lost its disk, and was promoted before it had started again. A few seconds later nobody asked the former voter, and the table gave `58000` for good.

**Cause.** A promotion counts an answer for as long as the catalog knows of no new start. A former voter is kept only until the watermark passes the move.

**Fix.** The leader pins a version from before such a promotion, until the bucket's voter has confirmed its heads once more (`controller/src/handover.rs`).

**Test.** `test_the_only_replica_outlives_a_learner_that_loses_its_disk_before_its_promotion`.

**Cost.** If the learner stays away, the watermark waits as for a long query: until it is replaced, and ten minutes more at most. The pin ends with the leader, so losing both still loses the bucket.
