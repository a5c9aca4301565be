# etcd members that come back

**The problem.** Raft is safe only while members remember what they acknowledged. If A and B hold a commit, and B
returns with an old or empty disk, B and C can elect a leader that lacks it. etcd notices only if a leader remembers
more of B than B does. `tests/test_etcd.py` builds this case. With our check switched off, the two elected a
leader in a second, and the commit was gone from the catalog.

## Telling an old disk from a good one

| Option | Why not, or why |
|---|---|
| Compare the member's log with the leader's record of it | Not built. The record is reset by every election, and we would have to read etcd's log files. |
| Always leave, and join again as a learner | Needs no judgement of the disk, but needs a quorum of the others, so a whole cluster could not restart. |
| A witness file outside the disk | Works without a quorum, but is fooled by a snapshot that rolls back both. |

We use the witness, and a trial run where the others have a quorum. A disk that fails either joins again as a learner.
At first every restart did that, which was a mistake: see [below](#a-restart-must-not-cost-a-disk).

`berth catalog` replaces itself with etcd, so that signals to its pid reach etcd. A child process does what is left:
it has the learner promoted, and serves `/healthz`, which etcd 3.4 lacks.

## What went wrong

- **A promotion was forgotten.** We restarted a member, killed all three as soon as it was healthy, and wiped another.
  The two with good disks never elected a leader. Members save their commit index only along with the next entry, and
  the promotion had been the last entry. The health check was a read then. It now sends an empty delete through the log,
  and the case passes.
- **`--force-new-cluster` lost a confirmed commit,** though the surviving member had been the leader: the test found
  1,000 rows of 1,001. It cuts the log at that same saved index. Recovery from one disk now lets one lost member vote
  under its old identity with an empty disk (`--vouch empty`), which keeps the survivor's whole log.
- That member first failed with "member count is unequal": it had asked the survivor while that was still replaying its log.
  With the third member not running at all, this recovery took 26 s; we have not found out why.

## A restart must not cost a disk

We had reasoned that a learner leaves two voters, which tolerate no failure, "just as two of three do". But two of three recover
when the third returns, and a learner cannot be promoted without a quorum. In a storm of faults on 600 workers, one member was killed, and half a second later the leader
came back with an old disk. The catalog stayed down until an operator would have come. No commit was lost, but our own caution had turned a restart into a second lost disk.

| Option | What came of it |
|---|---|
| With two voters each has every commit, so let the one in doubt start empty and copy the other (`591462d`) | Safe only while the learner provably has not been promoted, which ends when it first answers. We thought that the rest was a few hundredths of a second. The same seed landed in it at once. It stays, for a second disk that is lost while the first is replaced |
| **Keep a disk that the witness accepts** | The same seed passes that round |

Keeping it is safe even if the witness was fooled. The member first has the others commit an empty entry without it, so each of them then has everything that it could
have forgotten, and any leader needs the vote of one of them. What rejoining had also done was cure a damaged database. So the wrapper first runs etcd as a child, and
compares its hash with another member's. If that differs, or etcd stops, it rejoins as before. The price is that etcd starts twice.

A second reader found that the first form of the trial served coordinators before its data was checked, forgot a failed trial, and failed good disks on a slow hash or an
idle cluster. Those are mended. No test has five members.

## Why a member may vote in its trial

A third reader asked whether the trial could do without its vote, and found no way that keeps the quorum. None of these was built.

| Option | Why not |
|---|---|
| A trial without peers | It cannot catch up, and hashes compare only at a revision that the others have not compacted. A member that was away for longer would have to be a learner again. And an old disk has the right hash for its revision |
| etcd's own check before it starts Raft | The same limit. It also stops a good member if any one peer differs |
| An election timeout so long that it never stands | If the leader fails just after the two of them committed an entry, it is the only one that can be elected |

The vote is harmless. A *damaged* member has its log and its votes, which have checksums of their own, so they are as good as anyone's. Its database reaches no coordinator. It
reaches another member only as a snapshot, for one that is thousands of entries behind, and both others have just committed an entry. So that takes a second lost disk within the trial, and a changed value
still fails its checksum. An *old* member that fooled the witness has forgotten only entries from before that one. Both others hold them all, any majority includes one of the two,
and neither votes for a shorter log. `test_etcd.py` kills the one member that shared a commit with it as the trial starts.

**The same reading did find a way to lose a commit.** The witness looked only at its own token. A restore that copies just the files that differ, as `rsync` does, leaves
the token alone if the copy is from the same run. In the first case on this page, the old member and the lagging one then elected a leader without the commit. Such tools
set a file's time of modification, which leaves it before its time of change. If that is so of both the log and the database, the disk is now in doubt. One that writes old
bytes in place, and sets no times, still fools the witness, as a snapshot of both does.

## Cutting a member off

etcd 3.4 cannot bind its outgoing connections, so on one host all members sent from 127.0.0.1, and dropping a member's
address could not stop the connections that it dials. Go's proxy settings apply to all but loopback addresses. So `up`
gives members made-up addresses, and the child process is their proxy. Real machines do not use it.

They were names at first (79719b1). A member that joins compares its peers' URLs by resolving them, and asked DNS
for 30 s before it gave up and went on. The test that restarts three members in turn took 115 s. With `0.0.0.0` and a
port for each member, it takes 4.7 s.
