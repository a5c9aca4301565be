# Loads larger than memory, while buckets move

## Loads

A load fills one buffer while the last is encoded and the one before is staged. All loads of a coordinator share one
budget (`--load-memory`), and a flush makes a segment for each bucket, so a larger budget means fewer segments.

Freight at scale 1 (50.9 million rows, 8,192 buckets x 3) through one client, on a 32-core host that other work kept
at a load of 90 or more:

| Cluster | Time | Coordinator |
|---|---|---|
| 4 workers, in memory-backed folders | 10.4 s, and 17.3 s in a second run under a profiler | 33 s of CPU, 3.6 GiB at most, with a budget of 3 GiB |
| 600 workers, 3 coordinators, on disk | 8.8 s | |

The profile is flat: 72% is on the encoding threads, and no function but `memmove` (12%) has more than 3.5%. We
found nothing there worth a second design.

A flush goes on once a majority of each bucket has it. A replica that is merely slower gets as long again as the
majority took, and 3 s more; one whose calls fail gets nothing, and is sent later flushes only if a bucket needs it.

At first a replica that had missed a flush could not vote on those buckets. So a load failed if two holders of one bucket
each missed one, even minutes apart, which a rolling restart is sure to cause. Now the link has it fetch the missing
segments from its peers. It does that for a second at a time, and is asked again only if its vote is needed. The gaps
must be filled within the 120 s that a commit may take.

## Moves

The first plan was to have the newcomer fetch the latest head, and then swap the map. Two things were wrong with it,
both found on paper:

- Until the swap the newcomer holds a guest copy, which it may drop. A coordinator that paused between the answer and
  the swap would make a voter of a worker with nothing.
- A load that staged on the old holders loses a voter with every move, and fails with the second.

So a move is put on record first. From then on the newcomer is assigned the bucket and is sent every commit, without a
vote. The move takes effect only after every load that began before it has ended. A test drains all three holders of
every bucket in the middle of a load, which then commits.

That wait must not delay repair. Moves off a lost worker skip it, since that worker has no vote to lose, and they
have an allowance of their own. At first the next batch was planned only when the last was done, so one long load
could have held up the repair of a whole group.

A worker is given up only if at most a quarter of all workers are away (or just one). More than that is more likely a
zone's outage or the coordinator's own network, and copying a third of the data would make either worse.
