# Which outages of the keepers can be mended

[Keepers](keepers.md) cost availability that 0.1.0 had. We went through each known case, under one rule: no confirmed commit and no fresh read is given up.
A case cannot be mended if the nodes that are up see the same in two histories, and going on loses a commit in one of them.

## Mended

### Most keepers are lost, and queries need none of their buckets: in part

Whatever is published is in the store first. So if the store is unbroken, and a linearizable read shows just what this coordinator has published, that is the newest version (`keepers/src/outage.rs`).
A writer now asks the keepers before it appends, or one entry would end that. It does not if they took one in the last 20 ms. That is one more round trip for a lone commit on etcd, which we have not timed.

Seed 3642 broke the first attempt. An entry was appended, the store went back, and the keepers bore it out. Only then did the entry reach them, and it was published.
So a coordinator that has taken over 250 ms since it read the store reads it again before it publishes. 20,000 seeds then passed, for each of three hazards.

Two cases still wait. After an election in etcd, the store may have gone back, and only the lost keepers would know. And an entry may be under way, as below.

### An outage of the keepers is reported as one of etcd

A read that is late now names the keepers if etcd has renewed this coordinator's lease in the last 2 s, and has had no break since the read began.
`test_a_query_that_is_late_for_the_keepers_does_not_blame_etcd` fails on 0.2.0.

## Tried and undone

### An etcd member restarts while another is down

A member waits for both others, since its disk may be old. We let two members with logs go on without the third after 30 s, since the keepers make up for whatever etcd loses.
The simulation's `ImpatientMembers` puts the store back at every fault of a worker, and passed. But it has one store, and a real third member [may still run](bugs/cut_off_etcd_member_does_not_rejoin.md).

It does not help that the second member has never stopped. Say e2 runs, hears nobody for a while, and then hears e1 start. Either e0 died and e1 restarted. Or e2 was cut off, e0 and e1 committed, e1 got an old disk, and e0 is cut off now.
Going on gives etcd two histories that Raft cannot tell apart, with a running member in each, and a coordinator that believes an unbroken store may then read the wrong one.
Taking e0 out of etcd's membership first would be safe, but only once it has been away for long, and earlier releases could not bring it back. We did not build that.

## Not mendable

| Case | What the nodes that are up see | The history in which going on loses a commit |
|---|---|---|
| After a power cut, one keeper stays down | The store, w1 and w2 have started, and end at version 9 | w0 and w1 confirmed 10 while w2 lagged. The store and w1 were put back to 9. That is one old disk of three |
| Of two keepers one dies, and a third worker is back | w0 and w2, without w1 | They confirm 10. The store and w0 are put back, and w1 returns without w2. That looks like a power cut of the two keepers, which must be served: `half_of_two.rs` |
| Of two workers, one dies in a commit | The store and w0 have 10 | w1 took 10, and another coordinator confirmed it, so reading 9 is stale. Or it did not, 10 is read, and the store and w0 are put back, so an answer is undone |
| With two zones, one worker is down | Two replicas of a bucket, both in one zone | They confirm the commit, and that zone's disks are lost. Four replicas avoid it, if each zone has two workers |
| With etcd, a coordinator restarts, or etcd has an election, without most keepers | The store and w2 end at version 9 | w0 and w1 confirmed 10, and the store was put back |

**`58000` takes 20 s under a leader that commits nothing.** No commit is at stake, but two promises meet. The members need up to 8 s, and then an election, to tell such a leader from a slow one and replace it.
A statement that gave up after 5 s would fail in every such replacement, and under every slow disk, where it now succeeds. We left it.
