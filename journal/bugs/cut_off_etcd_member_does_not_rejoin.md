# A member of etcd that was cut off did not rejoin

**How it showed.** e2 lagged, e0 was cut off or paused, and e1 started on an old disk. e1 and e2 went on without e0, which stayed unhealthy once it was back.
An outside test of the keepers found it. No release had it, and no stale answer or loss was seen.

**Cause.** We had let two members [go on without the third](../outages-of-keepers.md) after 30 s. That gives up committed entries, and a member learns that its history was given up only when it starts.

**Fix.** That is undone. A member waits for both others, or for an operator, as in 0.2.0.

**What failed.** Both on paper. Going on only if the third refuses connections does not help with a dead machine, and a firewall can refuse for a member that runs.
A probe that ends its own etcd leaves a time in which that votes and answers from the wrong history.

**Test.** `test_a_member_that_hung_while_another_got_an_old_disk_rejoins`.

**Cost.** With one member down, a restart of another still stops the catalog. `test_a_member_restarts_while_another_is_down` shows that, as a known bug.

## After `--vouch present`

An operator can still have two members go on while the third is only cut off. That one then stayed unhealthy until somebody restarted it.

Its probe now compares the histories, as a start does, whenever its etcd commits nothing. If both others have a quorum in another history, the probe says so and ends the member.
systemd starts it again, and it copies their data. It cannot mend itself in place, since the process has become etcd. Under `berth up`, nothing restarts a node.
In the seconds before that, the keepers guard every read, as after any election.

A restart alone, which the manual had advised, turned out not to help. The member had acknowledged its own commit index to the leader, which then sent it entries after one that does not exist, and etcd panicked on every copy.
So a member that finds its history given up first has the other two change their leader.

`test_a_member_that_hung_while_an_operator_overrode_the_others_wait_rejoins` restarts the member only if it has ended by itself. It then needs its tip, its health, and a commit for which it must vote.
