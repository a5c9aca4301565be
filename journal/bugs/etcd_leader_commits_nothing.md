# A leader of etcd on a link that dropped large packets stopped the cluster

**How it showed.** The check from outside dropped what the leader sent in packets of over 1,500 bytes, as a wrong MTU would. Every statement got `58000` for as long as that lasted.

**Cause.** Heartbeats are small, and have a connection of their own. So the leader was never deposed, though no entry of its arrived. [Waiting for it](etcd_leader_loses_packets.md) helps only if the link mends.

**Fix.** A follower whose commit index stands still sends an empty write, and after half a second a linearizable read. If the read overtakes the write four times in a row, and a majority without the leader
are there to vote, it stands for election (`berth/src/etcd/stall.rs`). Its probe sends its own etcd the message with which a leader hands over. No process is paused or restarted, and only etcd touches votes and logs.

| Not chosen | Why |
|---|---|
| A short time limit | On a starved host or a slow disk every leader is slow. There the read is as slow as the write |
| etcd's `MoveLeader` | It waits until the heir has the leader's whole log |
| Restarting the leader | It would wait to hear from both others, over that link |
| Pausing the leader | It would stay paused if its probe died then |

**Test.** `test_a_leader_of_etcd_that_commits_nothing_is_deposed`, `test_a_leader_of_etcd_whose_entries_never_arrive_is_replaced` and `test_no_follower_stands_against_a_stalled_leader_without_a_majority` in `faults/test_recovery.py`.

A script that is not kept stalled the leader six times under load. No statement failed, and answers stopped for 3 to 6 s. Three more times it also made the first election fail, and they stopped for up to 10 s.
No follower stood while members were paused for most of a minute in all, or while every sync took 0.25, 0.45 or 3 s. At 3 s statements got `58000` all the same.

**Cost.** Each follower asks its etcd for its status twice a second, and writes an empty entry about every other second while nothing else is written. We now depend on one message of etcd 3.4's protocol between members.

**What failed.** At first the reads were the only proof. A tester of that fix had the old leader win an election in the stall's first seconds. A leader answers no read before it has committed in its term,
so nobody stood. Now 8 s in which a write waits and nothing is committed count too, even on a starved host (`test_a_stalled_leader_that_is_elected_again_is_replaced`).

**Left.** With a second member down, no majority can replace such a leader. An etcd that `berth catalog` does not run has no such watch.

A tester of this fix found that a member that restarts is as good as down. It waits for the leader's report, which never comes over that link, while the other follower needs its vote. Statements got `58000` for all of 41 s.
`test_a_member_that_restarts_helps_to_replace_a_stalled_leader` is expected to fail.
