# Changes written as queries

## The problem

Tables only grew. `UPDATE`, `DELETE`, `MERGE` and `ON CONFLICT` had to run on the workers, be larger than memory, survive a worker's
death, and lose no update. This entry was written after the code (ba79f32), from it. Only the design below was built, and nothing here compares
its speed with another's.

## One query for each statement

Each statement is rewritten, while its names are resolved, as a query that gives one row for each row that it
affects: an action, the old key, the new row and what `RETURNING` wants. The rows stream through the coordinator to the transaction's writer, as a
`COPY`'s do. So a change is pruned, joined, spilled, retried and hedged by the code that does so for a dashboard, and the scheduler knows nothing of it.

| Other design | What speaks against it |
|---|---|
| Workers write their own buckets | An attempt may run twice or be hedged, so its writes would need an exact cover of their own. A row that moves needs an exchange anyway |
| DataFusion's plans for DML | They give no old key, and there is none for `ON CONFLICT` |

The price is that every changed row passes through one coordinator. A table without a key deletes by value, so a join that may repeat its rows
tags them with 106 random bits to tell equal ones apart.

## Conflicts

A computed change names the version that it read, and its commit fails with `40001` if another has written one of its keys since. Comparing buckets' heads
would fail nearly always under a feed to every bucket. Locks on rows would need a lock service that outlives coordinators, and waits with a bound.

So nobody waits, and under `READ COMMITTED` Berth fails where PostgreSQL would wait and read again. For the commonest case, one statement outside a block, the
client has seen nothing yet, and so the session [runs it again](../crates/frontend/src/session/autocommit.rs). Of n that race for one row, n - 1 would fail each
time, so each coordinator queues them by a digest of the row. The queue decides nothing: the commit's check does.

A transaction reads its own changes from [private heads](../crates/writer/src/view.rs), which replicas link but no catalog names. Such a read is exact or refused
for the same reason as any other.

## ALTER by column ids

A column's id is its position, and no column ever moves: `ADD` appends, `DROP` hides, and a type only widens. A later definition therefore
holds every row of an earlier one, which the catalog checks. No file is rewritten, and rows that another transaction has prepared under the old definition can still be
committed. Separate ids with a map to positions would let a dropped column's place be used again, at the cost of that map in every segment and scan. Instead dropped
columns count toward the limit of 1,600, as in PostgreSQL.

## How it was checked

`scripts/random-changes` runs random statements on PostgreSQL 15 and on a cluster, and compares every count, error and table. Seeds 7001 to 7004 and 7006 to 7009, of 600 statements
each, were new to the code, and none differed.
