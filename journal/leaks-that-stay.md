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

See [Erasing the catalog](erasing-the-catalog.md), for etcd's files, former keepers and the count of distinct values. Each has a design, so none is shown to have no fix.
