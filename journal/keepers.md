# Keepers: a catalog that can go back and lose nothing

**The problem.** A commit was confirmed, read and cleaned up after on etcd's word alone, and nothing on a machine can tell that its disk was put back. Five mechanisms had grown
around that, one for each bug that was found: spares on coordinators, spares on workers, witnesses, doubts and epochs. Each was a late hint, and each had a timeout (1, 10, 15, 30 and 60 s) after which
silence counted as consent. Six aimed cases showed it, in every run:

| Faults | What happened |
|---|---|
| etcd and the coordinators go back to one snapshot, and the workers start 30 s later | 1,100 confirmed rows counted as 100. Every node was healthy, and the workers deleted the rows |
| The same beside running workers, and the coordinators restart | 59 and 160 stale answers: a refusal was only in memory |
| Two of etcd's disks are lost, and the documented recovery is run | 38 of 403 to 191 of 1,652 commits were gone, with no word of it |
| Two bad disks, while the witnesses are away | A confirmed `REVOKE` was undone |
| All three disks are lost | Nothing brought the cluster back, though every spare was whole |
| A member restarts beside a leader whose link drops large packets | No commit in 45 s |

Random faults had found none of them, since no schedule gave two members bad disks.

## Options

| Option | Why not, or why |
|---|---|
| Patch the five: distrust every start, drop the timeouts | Not built. Copies would still come after the confirmation, so a recovery loses the last second |
| Witnesses that must answer, and hold only a version | Not built. They can refuse, but not give anything back, so every restore would need an operator and a loss |
| A Raft of our own among the workers, without etcd | Not built. It needs a leader and its failover, and etcd would stay for leases and discovery |
| **A majority of five workers sync each entry before it is published. etcd only orders them** | One mechanism for etcd and the embedded file. The round trip is the one that commits already paid for their witnesses |

`crates/keepers` has the protocol. It is Paxos, with the store as the proposer between repairs.

[Which outages can be mended](outages-of-keepers.md) revises some of what follows.

## Choices within it

- **The keepers are part of the ballot, and not of the log.** The first plan was a change in the log. As steps of a repair (the old list, both, the new), a change of keepers
  needs no new kind of entry, and is the same path as a keeper's restart.
- **A term names each keeper's run.** So "has not been given the log since it started" needs no flag, and a replaced worker that wakes cannot pass for its successor.
- **Every repair sends a whole checkpoint.** Sending only what is missing would spare a pause at each keeper's restart. But the seal then could not cover the ballot, and a worker could claim any.
- **Reads ask half of the keepers, beside etcd,** and pass over an entry that none has yet. So a read does not wait for the sync of a commit in flight. An embedded catalog's one writer does not ask.
- **After a power cut, all keepers must answer.** A majority would do if no disk could go back. With one old disk, one laggard and one that is away, it loses a commit, and the simulation shows that.
  To soften it, a keeper that is gone for 15 s is dropped even if nobody can replace it.
- **Members of etcd still wait for each other.** The plan was to let one start alone after 10 s, since keepers make up for it. But it would vote with an old disk, and
  for a coordinator of 5c98419e nothing makes up for that. Instead, a linearizable read proves that the third member has every committed entry.
- **The kept log is two files that are written in place,** with room to spare, or full disks could not take the commit that frees them.

## What we got wrong

- **One dead worker and one restart stopped a cluster of three.** The design had accepted that, and an existing test did not. Now a coordinator that has heard etcd without a break, in one term, may seat a
  restarted keeper on etcd's word. That needed ballots to be claimed in the store too, or a paused repair could come between.
- **The stalled leader.** We first had it report only its committed entries. That failed: the TLS handshake itself is a large packet, so it could not be heard at all. Then the member
  caught up, and still nobody stood for election, since a member on trial was not counted as a voter.
- **A first model asked for each promise once.** A keeper can promise, forget, and join a lower ballot before the others have promised. We found that by reasoning. Several mixtures of faults, of 5,000 to 20,000 seeds each, did not reach it,
  so it is a script (`forgotten_promise.rs`).
- **The simulation checks safety, and that commits go on once every node is back.** A review from outside found what that misses. A change to a list of dead keepers could never be undone, so most of a new list must now promise
  first. A wait for a rival's repair began anew whenever another keeper answered first. A worker that answers and cannot write held the watermark for good. A log was trimmed by its entries and not its bytes.
  And an old catalog whose only keeper went back with it turned away the later keepers as strangers.

## One of two keepers is not enough

A fault test failed on a slow host. Of three workers, w2 was away for more than 15 s, so the keepers became w0 and w1. Then w1 died, w0 restarted, and w2 came back. Two of three workers were up and the
coordinator had never stopped, but nothing could be committed, and neither worker became healthy, since joining is a commit too. 5c98419e went on there.

**No protocol goes on there without giving something up.** Take two runs from the moment when the keepers are w0 and w1:

1. The power is cut. The store, w0 and w1 come back. They must go on without w2, which is why it was dropped.
2. w1 dies, w2 returns, and w0 and w2 confirm a commit. The power is cut. The store and w0 are put back to that moment, w1 returns with its own disk, and w2 is late.

Every disk that answers is the same in both. So the second run goes on too, without the commit. Today it has no commit to lose, since w1 must take the joint step of any change, and then knows the new list.
One old disk of two is beyond the stated limit of fewer than half. But to an operator it is the store and one worker of three, which the cluster survives with three keepers.

| Option | Why not, or why |
|---|---|
| A repair whose own chain is whole moves on with half of an even list | Tried in the simulation. `half_of_two.rs` is the second run, and gave a stale read. 5,000 seeds found nothing: they never give half of a list bad disks |
| The same, for an embedded catalog's writer alone | Not built. It avoids a second hole, that a read with etcd asks only half, which may be the other half. But the second run stands. And of four keepers, one old disk would let a deposed copy of the catalog overwrite its successor's commits |
| Only the half with the first seat counts | Not built. The second run stands, it helps only if the right keeper dies, and reads would need that keeper |
| Never fewer than three keepers | Not built. It gives up the first run: a power cut would wait for a worker that has been dead for weeks |
| **Wait for w1, or an empty worker of its name** | It costs time and an operator, and no confirmed commit. The error names the worker. `tests/test_two_keepers.py` has the wait, the way out and the second run |

Our wrong guess was that half is enough because it meets every majority. It does, but perhaps in one keeper, and that one's disk may go back.

## Beside a release that has none

All of this section was [deleted in 0.3.0](one-release-back.md).

Keepers first began at `FINISH UPGRADE`, because a rollback takes them away under running coordinators. But the five mechanisms of 5c98419e had been deleted, so until then an old copy of an embedded catalog
lost confirmed commits with no error, which that release had noticed. Operators stay in that state for days.

| Option | Why not, or why |
|---|---|
| Keep the five until `FINISH UPGRADE` | Not built. 1,600 lines, with their timeouts |
| Begin once no old node is left, and retire the keepers at a rollback | Not built. Nothing shows that an old coordinator is gone and not paused, so all that follows is needed anyway. And an embedded catalog would be bare for half of the roll |
| **Begin with the first upgraded coordinator, among the upgraded workers** | This build never confirms without keepers. 5c98419e passes over the keys `term` and `ballot`, and the kept log's files |

The old build appends without keepers, which breaks "an entry is appended only to a chosen version". Reading the protocol for what leans on that gave these rules, which hold only at feature version 5:

- **A store that is further on than the keepers wins, whatever their ballot.** A repair would otherwise overwrite what an old coordinator had confirmed meanwhile, or in the weeks after a rollback. This build's own forks are one
  entry long, so they never win that way. An era that an operator began with the old build does.
- **A read never passes over the tip,** since an old coordinator may have confirmed it.
- **A repair writes its term under a guard on the term, not on the tip.** Old coordinators do not pause for it.
- **The first keepers are chosen once every worker has answered.** Most workers are not enough: a copy from before the upgrade names no keepers, and the only one may be among the rest.
  The cost is that a dead worker holds up the first upgraded coordinator.
- **A term lapses when half of its keepers decline the call,** or are gone and no longer members. It can have no quorum then, so there is no joint step, and new keepers are chosen as the first were. Silence alone never counts.
- **Ballots grow with the version.** A worker that went back to the old build has a log that nobody can ask about, and it must not win at the next upgrade.
- **During a roll the keepers are an odd number, without the last to start.** Of two or four, the rollback's next step would take away the majority.

One piece of the old mechanisms came back: the call `Remember`. Old coordinators learn of a loss only from three witnesses, so upgraded workers still answer it, and upgraded coordinators make it until `FINISH UPGRADE`.
Unlike 5c98419e, they do not confirm without it.

That was not enough. An old worker tells what it has seen only in its heartbeats, to one coordinator. If only old workers had witnessed an old coordinator's commit, and etcd lost it, an upgraded coordinator went on without it.

| Option | Why not, or why |
|---|---|
| Wait for the witnesses' heartbeats whenever the store may have gone back | Not built. Every election would cost a heartbeat's 2 s, and workers that keep to another coordinator would never be heard |
| Wait only under a doubt of etcd's members, as 5c98419e does | Not built. That release also stops if its spare is ahead, where this one would repair up to the keepers' tip and go on |
| **An inquiry at the start, at a doubt, and when the store is found behind** | It ends with enough witnesses, or with three renewals of a coordinator that serves. No repair comes before, since it would hide the loss from old coordinators |

A review found five more holes, each from taking the old build for more careful than it is:

- An upgraded coordinator's session vouched for the store under a doubt, so an old one cleared it with no witness. It does not during an inquiry.
- Upgraded members of etcd raised no doubt, so old coordinators never asked their witnesses. They raise it again.
- An embedded catalog's commits were told to no witnesses, though a machine that is put back brings the old binary back too.
- A member of 5c98419e begins an era by itself when it is vouched for, and counts on coordinators to bring back their spares. That era won by its number alone. Until an old coordinator has settled it, it now stops the cluster.
- A repair overwrote a shorter history in which an old coordinator had confirmed commits. It stopped only if the fork's tip was among the 64 entries at hand.

### Two histories

Further back, a fork passed for an old copy. And a store that was the longer one was never questioned: a plain read sent the keepers its checkpoint, as if they lagged. Now one chain replaces the other only on proof that it contains it.

| Option | Why not, or why |
|---|---|
| Stop whenever the entries at hand prove nothing | Not built. Every second upgrade after a long rollback would need an operator |
| Every thousandth position | Not built. The old build's nonces are random and do not digest what came before, so a sample says nothing of the entries after it |
| Only the last position at which the store equalled the keepers | Not built. It proves a longer store, but a copy that was taken just after an old coordinator's commit looks like a fork |
| Only a list of all positions | Not built. It proves a shorter store, but nobody adds to it while only the old build runs |
| **Both: a *lineage* in each checkpoint, and *marks* in the store** | The lineage has the last 131,072 positions, in a megabyte. A mark is written before the keepers get a tip: with the append if it is ours, and in two more round trips if it is the old build's |

Reading for this found three more ways in. A repair's second try at its write overwrote what an old coordinator had appended since the first. An old coordinator's checkpoint at the very tip passed for chosen.
And a coordinator that had started on the longer history kept it in memory after the right copy was put back.

One loss stays, and no code of this build can see it: the old build confirms a commit that only etcd has, and etcd then loses it. Every disk that is left is as if it had never been made.

None of these rules is in the simulation. `tests/faults/test_keepers_in_an_upgrade.py` runs them against the real binary.

## The simulation

`KEEPERS_SEEDS=5000 cargo test --release -p berth-simulation --test keepers -- --nocapture` runs the production protocol:

82,251 commits, 195,538 reads, 145,508 rollbacks of the store, 81,429 bad disks of workers, 16,671 power cuts and 6,577 changes of keepers, with no breach. Four runs ended in a tie between two
last entries, which waits for an operator.

| Left out | First caught |
|---|---|
| The wait for keepers | A stale read, seed 2 |
| The check at each read | A stale read, seed 10 |
| A restarted keeper does not count | A stale read, seed 6 |
| All keepers after a power cut | A stale read, seed 135 |
| Only an unbroken store is believed | A stale read, seed 6 |
| The rule for ties | Two histories, seed 2092 |
| Both lists in a change of keepers | A stale read, seed 25 |
| The watermark waits for every keeper | Seed 2 |
| Promises are confirmed | The script |

Accepting a loss, and the coordinator's retries and waits, are not simulated. `tests/test_keepers.py` covers those.

## What it costs

pgbench against two clusters of six workers on one host of 32 cores, this build and 5c98419e in turn, seven times 2 s each. We ran that twice, before the review's fixes. The host's load was 63 to 220 from other work.
Median statements a second, and the median of the pairs' ratios:

| Catalog | Statement | Clients | First run: 5c98419e, keepers | Ratio | Second run | Ratio |
|---|---|---|---|---|---|---|
| Embedded | A count by key | 1 | 1,284, 1,278 | 0.93 | 716, 633 | 0.95 |
| | | 16 | 5,382, 5,403 | 1.00 | 3,332, 3,454 | 0.94 |
| | One row's `INSERT` | 1 | 248, 199 | 0.74 | 145, 135 | 0.93 |
| | | 16 | 1,168, 995 | 0.85 | 1,172, 1,144 | 0.98 |
| etcd, two coordinators | A count by key | 1 | 156, 207 | 1.15 | 212, 170 | 0.76 |
| | | 16 | 914, 995 | 1.00 | 1,148, 1,004 | 0.89 |
| | One row's `INSERT` | 1 | 39, 45 | 1.20 | 61, 54 | 1.00 |
| | | 16 | 325, 269 | 0.85 | 422, 299 | 0.72 |

The aim was 10% at most, and **these runs do not show that it is met.** They differ by up to 0.39, and an embedded read, whose path has not changed, gave 0.93. One miss is in both: commits from
16 clients through two coordinators are 15 to 28% slower. We have not profiled that. The next append now waits for the keepers' sync, which used to overlap with it.

On a quiet host of 32 cores, 5c98419e and c996181e were then run in turn, three times each, with six workers and psycopg clients, for 6.5 s a case. c996181e has the binder too, so this is not the keepers' cost alone.
**The aim is missed for commits, most with etcd.** Only the first and the last row have ranges that do not overlap.

| Catalog | Measure | 5c98419e | c996181e | Ratio of medians |
|---|---|---|---|---|
| Embedded | A read with a new constant, median ms | 1.81, 1.73, 1.82 | 1.68, 1.53, 1.51 | 0.85 (the binder's gain) |
| | A commit, median ms | 2.42, 2.28, 2.58 | 2.93, 2.35, 2.75 | 1.13 |
| | Commits a second, 16 clients | 2,624, 2,815, 2,335 | 2,392, 2,571, 2,296 | 0.91 |
| etcd, two coordinators | A repeated read, median ms | 1.80, 1.96, 2.72 | 2.29, 2.72, 2.41 | 1.23 |
| | A read with a new constant, median ms | 4.22, 4.07, 5.31 | 4.56, 3.71, 4.66 | 1.08 |
| | A commit, median ms | 7.43, 7.47, 9.22 | 9.72, 10.32, 8.68 | 1.30 |
| | Commits a second, 16 clients | 808, 794, 728 | 653, 518, 625 | 0.79 |

The code did not shrink, as we had guessed it would: about 1,600 lines went and 3,000 came, with their unit tests.
