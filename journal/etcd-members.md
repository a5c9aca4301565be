# etcd members that come back

**The problem.** Raft is safe only while members remember what they acknowledged. If A and B hold a commit, and B
returns with an old or empty disk, B and C can elect a leader that lacks it. etcd notices only if a leader remembers
more of B than B does. `tests/test_etcd.py` builds this case. With no check, the two elected a
leader in a second, and the commit was gone from the catalog.

## The first design, and how it failed

We tried to tell an old disk from a good one. A *witness* file outside the data folder recorded a token, and its inode and time of change. A disk that
failed this left the cluster and joined again as a learner. It was mended three times, and each time we took the case for the cause:

- At first every restart rejoined. But a learner leaves two voters and cannot be promoted without both. In a storm of faults, one member was killed and half a second later the leader
  came back with an old disk: the catalog stayed down for good. So a disk that the witness accepted was kept, and voted while it was checked.
- A restore that copies only the files that differ, as `rsync` does, left the token alone, and lost a commit. So we compared files' times as well.
- Members save that a promotion is committed only along with the next entry. Three that crashed just after one came back without the new voter.

Then a check from outside took a snapshot of the *block device*, which keeps token, inode and times. It lost confirmed commits in 3 runs of 3.
**Nothing on a machine can tell that its disk was rolled back**, and the guarantees had been worded around that.

## Every start catches up

| Option | Why not, or why |
|---|---|
| A better witness, such as one that is written with every entry | Not built. It is one more sync for each commit, and a snapshot of the machine rolls it back too |
| Ask the workers, which remember versions | Not built. They learn a version up to 2 s late, and may be down |
| Always rejoin as a learner, and compare logs only if all three are starting | Not built. It brings back the lost quorum above, and two paths with the cases between them |
| Compare logs, and start only the newest and one other | Not built. It is safe, but the other votes before it has caught up |
| Start the newest with `--force-new-cluster` | It cuts the log at the commit index that was last saved. When we used it for recovery, a test found 1,000 rows of 1,001 |
| **Before etcd starts, hear from both others, and copy what is missing** | One path for a restart, an old disk, an empty one and a cold start. Membership never changes |

This is the recovery protocol of Viewstamped Replication, which assumes that a node that restarts remembers nothing. With one bad disk, every committed entry is
on another, and so in the newest of the three logs. A forgotten vote went to a candidate that had saved its term, so the member takes the highest term, with its vote used.
The entries are appended to its own log. If the disk is empty or too far behind, it copies the donor's database as well, and switches folders in one step.

Two things are easy to miss:

- A leader sends entries before it writes them. If it stalls between the two, its disk lacks an entry for which it holds the asker's acknowledgement. So a leader
  answers only after it has committed another entry. We found this by reasoning, and no test reaches it.
- A log with a rotten bit in its last file is simply one that has forgotten its end, and is mended like any other.

**The price** is that a member cannot restart while another is down. Nobody could do better: with B restarted and A down, the case
above looks to B and C exactly like a harmless one. The other price is that we read and write etcd's log files, which we had avoided. That is about 250 lines, for etcd 3.4.

The database has no checksums, so a member runs etcd once as a child, on *trial*, and compares hashes with the others. Its log is complete by then.
We do not copy the database at every start, because one rotten copy would then spread to all.

At first we skipped the trial if the others had no quorum, and took that for a rare cold start. It is also every restart of the leader, which is back before the election.
Two tests failed now and then: in one a member served a rotten value, and in the other etcd crashed on a shortened file. Now no start but a cluster's first skips it. Members on trial
vote, and tell each other the port on which they can be compared, so three that start together judge each other. That costs a cold start a second election.

A copy is tried too, and if it is damaged the next comes from the other member. A majority of hashes would be the wrong judge here: a rotten donor and its copy outvote
the one good member. So when hashes differ, a member whose values fail the catalog's own checksums is not believed. If the rot is in a key, which they do not cover, and a second
member has lost its disk at the same time, nothing tells which is right. A member keeps the files that it replaced, in `member.replaced`.

A script that is not kept killed one, two or all three members under commits, and removed, shortened or garbled the files of one at random. In 370 rounds all came back by themselves,
in 5 s at most, and no confirmed commit was missing.

On a busy host, under 100 commits a second, a member was healthy again 0.8 s after a restart and 0.6 s after a wipe. The first design took 0.7 s and 6.5 s (two tries each).

A script that is not kept killed members at random under commits, gave one an old or empty disk, and killed some again while they started. In 278 rounds no confirmed commit was
missing, and all three always came back by themselves. The slowest return took 6 s in three runs, and 28 to 30 s in three that ran side by side while the host's disk stalled.

`berth catalog` replaces itself with etcd, so that signals to its pid reach etcd. A child process does what is left: it answers members that are starting, and
serves `/healthz`, which etcd 3.4 lacks. No test has five members.

## A full etcd

At its quota etcd raises an alarm and refuses writes until somebody clears it, and nobody did: commits failed for good, and coordinators would not start. Now the leader's
child process compacts, defragments one member at a time, and clears it. It takes no lock, since a full etcd could not store one.

A commit first got `40003` there. etcd can apply the write that crosses the quota and still report an error, so that is right for a write that was sent. A coordinator
now sends none while its last one was refused, and says `53100`.

History was compacted every 5 minutes, up to the time before, so etcd held as much as 10 minutes of deleted entries and checkpoints. That is now 10 s. At 100 small commits a second
the database stays at 4 MiB from 75 s on. Before, it had reached 9 MiB when we stopped at 150 s, and was still growing.

The leading coordinator did that, and so also to an etcd that an operator shared with other programs. etcd cannot compact a range of keys: about 12 s after a coordinator
began, another key's old revision, and a watch from it, failed with `required revision has been compacted`. The options:

- Say in the manual that the etcd must be Berth's alone. Whoever overlooks that still loses history, with no error from us.
- Compact only while etcd holds no key outside `/berth/`. A program whose keys come and go, such as a queue or a lock, would be missed.
- Compact only from our own members' probes, at the same pace. Chosen: no coordinator has the code any more. An outside etcd must now compact itself, and
  one that does not fills up and refuses commits with `53100`, which is loud and loses nothing.

## An emptied catalog beside emptied workers

Those two look exactly like a new cluster, and a table that was created then made it one for good. Workers with data were turned away and deleted nothing, but queries said that
their tables did not exist. No disk can settle this, so [an operator does](bugs/K15_emptied_cluster_passes_for_a_new_one.md).

## Cutting a member off

etcd 3.4 cannot bind its outgoing connections, so on one host all members sent from 127.0.0.1, and dropping a member's
address could not stop the connections that it dials. Go's proxy settings apply to all but loopback addresses. So `up`
gives members made-up addresses, and the child process is their proxy. Real machines do not use it.

They were names at first (79719b1). A member that joined compared its peers' URLs by resolving them, and asked DNS
for 30 s before it gave up and went on. The test that replaced three members in turn took 115 s. With `0.0.0.0` and a
port for each member, it took 4.7 s.
