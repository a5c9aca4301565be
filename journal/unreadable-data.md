# Unreadable data

## The problem

A check from outside stopped a cluster of 5970c6f, changed the last byte of each frame's magic number in all packs, and
started it. Within 25 s every pack on every worker was deleted. A worker counted as live whatever its index pointed to, and
as garbage all the rest, so bytes that it could not parse were garbage.

Our [design](replicas-on-disk.md) said that losing a fact is safe, since a head is then unreadable and never wrong. That is
true of answers, and of one replica. We had assumed that damage strikes replicas independently, but a new field in `Link` or a
rollback of the binary strikes all three alike.

## Versions

The byte was meant as a version, but nothing refused another one. The difficulty is that rot must *not* stop a worker: it is
promised to repair itself, and the harness flips bits anywhere.

| Option | Why, or why not |
|---|---|
| Refuse at any frame with another version | One flipped bit keeps a worker down |
| Put the version under the checksum | It would change the format, and so rule out going back to 5970c6f |
| Refuse if all packs begin with another version | Built first. But in a store of one frame that is still one flipped bit |
| **Refuse if a pack has no intact frame, and names another version twice** | A pack now begins with an empty frame, so there are always two |

A manifest that passes its checksum and does not parse to its end is refused too: that is a format changed by someone who forgot
the version. The folder as a whole names its version in the *name* of an empty file, where bits do not rot. Links, segments and
summaries have no version of their own, since they are stored only inside frames, and travel only between equal builds.

## When to let go

A torn tail and a damaged last commit cannot be told apart: both lie past the last offset that any frame vouches for. So we do
not try. A pack with any unreadable part is set aside, and released once the worker holds the head and the floor of every
replica that it votes on, by an assignment at least 20 s younger than the start. The wait is for a commit that was acknowledged
before the crash and wins after it. It is slack and not a proof: fences do not say whether an idle writer has a commit open.
The price is that one bucket that is lost for good keeps such packs until its table is dropped.

The pack keeps its name and place. Moving it to another folder would defeat whoever repairs the file in place.

To notice such a repair without a restart, a worker whose peers give it nothing opens its own directory a second time, and
copies from that as from a peer. Pointing the index back into the old pack would save the copy, but the file may have been replaced, and
its pages may never have been synced. It rests ten times as long as each look took.

## The other ways to delete

We read every path that deletes, and found four more.

- Rewriting a pack copied a damaged segment as it was, and deleted the original. If the fault lay in the reading, that destroyed
  good bytes. A damaged segment now stays, and keeps its pack.
- After a failed sync, a pack was deleted even if its copies lay in another pack whose sync had failed as well. Now it is only
  *drained*, so that it holds up no commit, and deleted after a sync that covers everything.
- Compaction drops its sources from the index before the merged segment is synced. If that write was lost, the sources were
  garbage. Such a loss now sets aside all older packs.
- A worker started under another name, as when a host is renamed, votes on nothing. All its replicas were guest copies, and went
  after 90 s. The folder now records the name.

Only afterwards did we write a test for failed syncs on all replicas at once: every disk refuses writes for 11 s under commits,
while the kernel drops its pages. In one run of three, 5970c6f was still failing commits and reads a minute after the disks were back.
This design passed 18 runs of 18.

We also made a worker refuse packs that have no `cluster-ID` file, since it offers them to whichever cluster answers. That was
wrong: `faults/test_haste.py` deletes files at random, and expects the worker to repair itself. We took it back.
Now [the packs name their owner](bugs/s9_packs_without_cluster_id_are_deleted.md).

## Limits

- Packs of fcc8f3c or earlier name no cluster until a later build has run on them once. A worker that has only such packs, has lost its
  `cluster-ID` file *and* is pointed at another cluster takes them for that cluster's.
- A folder of 5970c6f gets its name at its first start under a later build, whatever name that is.
- A damaged segment in a guest copy of a replicated table keeps its pack until a query reads that table there.
- The cost of a second look at a large disk has not been measured.
