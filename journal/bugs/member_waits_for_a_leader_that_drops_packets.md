# A member of etcd can wait for a leader whose link drops large packets: still open

**How it showed.** On a very busy machine, `test_a_member_restarts_beside_a_leader_whose_link_drops_large_packets` failed once in CI. For all of its 45 s, the restarted member waited to hear from the leader.

**Cause.** Without the leader's report, a member starts only if the third proves by a linearizable read that it has every commit. Neither came.
That read needs the leader's small messages. Probably several were sent as one large packet, which stopped their connection; that was not confirmed.

**Why it is open.** The leader is then as good as down, and a member whose disk may be old [must wait](../outages-of-keepers.md). No fix has been tried, and the test is unchanged.
