# Leaks that stay

Some known issues tell a little of hidden or erased values. None of the ways below was built or measured.

## A query's time

A scan skips rows by the query's comparisons before it tests a policy, so the time tells whether a hidden row passes one. PostgreSQL has the same channel, for its leakproof operators and indexes.

| Way | Why not |
|---|---|
| Skip nothing under a policy | Each tile of a restricted role reads all years of its table. The time still tells how many rows are hidden, and how well they compress |
| Pad each query to a fixed time | Only the statement's timeout is long enough |

No fix closes it while hidden and visible rows share files, caches and cores.

## The workers' one key

Any worker may be given any bucket, and any shuffle's rows. So a worker that is taken over comes to see any row, whatever key it has.
A key for each worker, with a coordinator's signed permit for each fetch, would limit a key that leaks *without* its machine. That can be built. [Revoking](bugs/k18_workers_key_cannot_be_revoked.md) is what there is.

## What a purge leaves of the catalog

See [Erasing the catalog](erasing-the-catalog.md), for etcd's files. That has a design, so it is not shown to have no fix.

A label has 48 bits of a digest of its rows, so that another role's repeat is refused. Whoever can recognise those rows can test a guess of them, so one of the two must give.
To drop the digest at a purge would double that repeat, and to let it match any rows would let a role block a load by its label alone.
