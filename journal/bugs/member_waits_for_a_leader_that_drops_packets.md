# A member of etcd waited for a leader whose link dropped large packets

**How it showed.** On a very busy machine, `test_a_member_restarts_beside_a_leader_whose_link_drops_large_packets` failed once in CI. For all of its 45 s, the restarted member waited to hear from the leader.

**Cause.** Without the leader's report, a member starts only if the third proves by a linearizable read that it has every commit. A leader that misses one election timeout steps down, and is elected again, since it has the longest log.
It then answers no read until it has committed, which it cannot. With that election forced, the wait never ends. CI's logs do not show whether there was one.

**Fix.** As a last resort the member hears the leader itself (`berth/src/etcd/reports.rs`). Two things stood in the way.

- The link. The member now asks with TCP's smallest receive window, of about a kilobyte, so no packet of the answer is larger. It fetches the leader's entries in the same way.
- A leader reported only once it had committed an entry, as proof that its disk had all that it had sent. To have *written* a later entry proves the same.

The member then has the newest log, as after any start. The third stands for election until one of the two wins.

**Not chosen.** To go on from the third member's log if the leader has committed no more. That can lose an entry which the member itself committed as an earlier leader, and leaves the rest to the keepers.
A small segment size: loopback and offloading join segments into large packets again.

**Test.** `test_a_member_restarts_beside_a_stalled_leader_that_was_elected_again` in `faults/test_recovery.py`. The first test is unchanged.

**Cost.** A member that waits for one that neither answers nor refuses takes 2 s longer for each try.
