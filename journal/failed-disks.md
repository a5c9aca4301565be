# Failed disks

## The problem

A check from outside found that a worker of 5970c6f with a dead disk stayed `up` and healthy, and was never replaced. The
keeper's roll call touched no disk. Every bucket there had silently lost a replica, so stopping one more worker failed commits.

## What we built

The worker probes its own disk, and says so when it has failed: on `/healthz`, in the load that rides on every reply, and by
refusing commits and the roll call. Replacement then needs nothing new, and keeps its guard against replacing many at once.
These options were weighed on paper, and not measured:

| Option | Why not |
|---|---|
| Watch the errors of real writes | An idle worker has none, and a hang gives none |
| Make the roll call sync | It comes every twelfth of `replace-after`, which is over a minute at the setting that we advise |
| Sync the packs in the probe | A slow disk with much unsynced compaction would look hung |
| Create a file for each probe | Its sync waits for the file system's journal, which 600 workers on one host share |
| End the process | A read-only disk may hold the last copy, and a thread in a hung write cannot be ended |

So the probe overwrites one block of a file that has no name. It also checks that the folder's path still leads to the folder that
was opened, since open files go on working after their disk has been moved or unmounted.

A failed worker is a last resort for queries rather than out of the question. If one storage system stalls under all workers, they
can still answer from their caches.

## Measured

Four workers, `replace-after` 5 s, one run of each on a busy host. Seconds from the fault, and from its end:

| The disk | Unhealthy | Replaced | Up again | Errors at two writers and a reader |
|---|---|---|---|---|
| fails every write | 5.9 | 18.3 | 5.9 | none |
| is frozen | 17.1 | 30.3 | 5.2 | none |

An idle worker whose ext4 had made itself read-only was `down` after 8.8 s.

## What nearly went wrong

A check-in makes a worker that was given up an active member again, so a failed one would have been given up and taken back for
ever. It cannot just stop checking in: a failed sync is mended by upkeep, which runs on assignments. The check-in now says that
the disk has failed, and gets an assignment without joining.

## Before the disk counts as failed

A worker with a hung disk cannot take commits, so an attempt there waited 10 s for the version that it needs. With two of six disks frozen, a check from outside
saw queries time out although a sound replica existed. We first blamed the limit on hedges for suspected workers, but that is half of all workers. The two were simply not suspected yet.

Refusing the read early was not built: if every disk stalls for a moment, all replicas could refuse, and the query would fail where it now waits. Instead a worker says in its load
that a write has been stuck for a second. It is then *suspect*: avoided, and its attempts hedged, but still a last resort.

Twelve readers under commits, with two of six disks frozen for 35 s, on a busy host: before, 19 and 20 queries took over 1.5 s, and the longest 10 s. After, none of 7,000 in each of two runs.
Two other runs of the new code are left out, because all queries of both clusters stood still at the same moment, and one cluster's etcd was out of reach. We take that for a stall of the host's own disk.

## Limits

- A disk that syncs the probe's block and hangs only on others is not noticed.
- The tests make writes fail, freeze the file system and move the folder away. None makes reads fail.
