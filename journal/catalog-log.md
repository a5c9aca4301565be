# The catalog is a log, and a pin is one shared write

## The problem

Every query reads the catalog linearizably, every commit changes up to 8,192 buckets of a table at once, and
commits, moves and fences must not slip past each other. etcd takes 128 operations and 1.5 MiB in a request, so
a key for each bucket cannot be swapped atomically. That follows from its limits; we did not build it.

## What we built

One log of changes, and one compare-and-swap on its tip. A change is checked against the snapshot at exactly the
version that it is appended to. That one rule replaced three planned mechanisms: the bucket map's epoch, the
parents in a commit's record, and a lock for whoever does the upkeep. The price is that unrelated changes collide,
but such a loser only swaps again, and sends nothing to workers.

A backend supplies one guarded transaction, so redb and etcd share all other code. Changes and checkpoints over
512 KiB are stored in chunks first. The test commits to 200,000 buckets through real etcd.

## Pins

etcd 3.4 can serve a stale read after a pause, so every read goes through the Raft log, fsync included. We feared
that this would cap the query rate. It does not, because callers who arrive together share one read.
`examples/pins.rs`, three members on one disk, on a 32-core host that other work kept at a load of about 115:

| | pins a second | p50 | p99 | longest |
|---|---|---|---|---|
| 1 caller | 307 | 2.4 ms | 10 ms | 18 ms |
| 150 callers | 26,650 | 4.7 ms | 19 ms | 29 ms |

A paused member raises no error. Waiting out a timeout would stall every query for that long, so a request that
has no answer after 100 ms is repeated to the next member, and the first answer counts. Four processes of ten
callers each, with one member paused for the last 5 s of 6; no pin failed:

| Paused | longest wait in each process |
|---|---|
| a follower | 127, 42, 41, 39 ms |
| the leader (etcd's default 1 s election timeout) | 1.19, 1.20, 1.24, 1.50 s |

Repeating means that a swap can meet its own twin and be told that it lost. So the answer is never taken from the
guard: each proposal has a nonce, and the same transaction reads whose nonce is in the log. That also resolves a
swap whose reply was lost. 40003 is left for a quorum that stays away for 12 s.

## Leases without etcd's

Coordinators rewrite a record twice a second with their oldest pin, and each counts how many of its own successful
beats another has missed. etcd's leases would have needed keep-alive streams with a failover of their own, and a
second implementation for redb. A lapse cannot give a wrong answer: a worker refuses a head that it has compacted
away, and a retired writer's swap fails.

## What we got wrong

- Check-ins were first answered from the cached snapshot, since an assignment is true as of its version. But workers
  delete what they are not assigned, and a coordinator without etcd would repeat an old assignment for ever. Now it
  answers only if the store vouched for its snapshot within a second.
- A catalog that was behind its workers first refused only pins and changes. The test with an emptied catalog got
  "table does not exist" from the planner's plain read. Now every read is refused.

## An embedded catalog that goes back

At first workers learned versions only when they checked in, every 2 s, and one worker's word was enough after 6 s. So a copy
of the file that was a few seconds old served old rows, and then had the workers delete the commits that it lacked.

The links on the workers' disks look like evidence, and are not. A link is made before the swap, so it is the same
whether its commit was confirmed or the coordinator crashed first; and `CREATE` and `DROP` make none. Only a message after
the swap can tell. So a majority of workers now sync the version before a change is confirmed, and a coordinator that starts
waits for half of them, without a time limit. That costs each commit a second round trip and sync, with an embedded catalog only.

A plain majority was wrong: four workers in three zones have half in one, and losing that zone stopped all commits, though every
bucket kept two replicas. Both quorums were then counted within each zone, and then over the zones.

That was wrong in turn. Six workers are two to a zone, so two that were down in different zones left only one zone with a majority, and every change ended
in `40003` with four of six running. Zones now count only where one of them has half of all workers.

The cost, for `INSERT`s of one row, with the telling switched on and off in turn, 300 of each. The host's load average was about 200, so only the pairs compare.

| Workers | Median in memory, with and without | On a disk |
|---|---|---|
| 4 | 8.7 and 6.1 ms | 28.6 and 17.1 ms |
| 12 | 9.0 and 6.1 ms | 6.9 and 5.8 ms |
| 100 | 9.6 and 6.3 ms | 10.6 and 5.9 ms |

## An embedded catalog that is empty

It cannot tell itself from a new cluster. Our first mend (`d54e05f`) turned "no such table" into `58000` at three places, and missed
listings and exported plans. Two single rules were weighed, by reading:

| Option | Why not, or why |
|---|---|
| Treat it like a restarted catalog, which waits for its workers | One condition less, but a new coordinator would be unhealthy until a worker came, and whoever starts workers only after `/healthz` would wait for ever |
| **`Catalog::latest` refuses while no worker has joined** | Every statement that depends on which tables exist reads through it. Logins, `/healthz` and `system.workers` do not |

Having a worker is no proof either: one that lost its disk together with the catalog joins without a doubt, and the others were then turned
away as strays. So a worker that holds another cluster's data now stops any catalog that has never had a table. Until the first of them
checks in, such a catalog still passes for new.
