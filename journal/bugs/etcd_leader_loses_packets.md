# Statements got `58000` while etcd's leader lost packets

**How it showed.** The check from outside saw one `INSERT` fail while the leader lost 30% of its packets. With that loss both ways, for 20 s at a time, it came again in one round of six.

**Cause.** Heartbeats and entries travel on separate connections. While TCP backs off on those of the entries, the leader keeps leading and commits nothing. A coordinator took 4 s of that for a lost quorum.

**Fix.** A slow request asks the members whether they have a leader, which they can say without a quorum. It waits for 4 s after most of them last had one, and for 18 s in all (`catalog/src/store/etcd.rs`).

**Test.** `test_a_leader_of_etcd_that_loses_packets_fails_no_statement` in `faults/test_recovery.py`. It drops the leader's large packets, so that the stall is certain.

**Cost.** A statement may wait 20 s for such a leader, and a commit in doubt three times 18 s. Without a quorum, it fails as soon as before, or a second later.

**What failed.** Nothing. Deposing a slow leader was not tried: on a loaded host every leader is slow, and each change drops the requests in flight.

**Left.** A leader whose heartbeats arrived for over 18 s, and none of whose entries did, still failed statements. It is [now replaced](etcd_leader_commits_nothing.md), and so is [one that only loses packets](../half-working-nodes.md).
