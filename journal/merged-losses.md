# Rows that are merged with a loss

**The problem.** `--accept-loss-after` takes the catalog back to heads that the replicas may have compacted or sealed away. A table with one kept row and one lost row gave `58000` for good,
though both rows were on disk, and the operator had given up only the second.

| Option | Why not, or why |
|---|---|
| Make the kept head again from the files | Not possible: a merged segment does not say which commit a row came with, and deleted rows are gone |
| Compact later | Not built. No delay is long enough, since the copy of the catalog may be of any age |
| Let a replica serve its later rows under the kept head's name | Not built. Replicas would give different rows for one head, and nobody would be told |
| **The catalog adopts the later head, and lists the table** | One change in the log. Reads, repair and commits then work as ever |

## Choices within it

- **Only a watermark or a seal's base is adopted.** Any other link may be of a commit that lost its compare-and-swap.
- **The highest of the workers' heads.** The others mostly hold it too, while a lower one is gone from every replica that has compacted further.
- **The catalog knows no heights,** so "later" means that the head's last commit was above its writer's fence in the kept version. An old disk's head is below it. The fence cannot tell
  a commit that won while an earlier one of its writer was open. To be misled by that, every disk that had the kept head must be lost too, and the table is still listed.
- **All voters must answer, and none may have the kept head.** We first meant to adopt unless most had it. But a replica that fetches the kept head collects the later one, which races with the adoption.
  For the same reason the question is asked twice, and the second answer binds the replica to keep what it offered.
- **A replica must be able to go back.** Its own lost watermark would supersede the kept head as soon as a peer gave it, so it keeps the head that it was asked about.
- **Lagging replicas start it, and not the operator's command.** A worker that is down during the command then only delays it, and a healthy bucket costs no change in the log.
  The price is a head for each bucket, kept with each loss.
- **Every member is asked, and not only the voters,** since the lost changes may have moved the bucket. Such a copy looks like an idle read replica. It [is kept](lost-and-found.md#the-last-copy-of-a-moved-bucket), and voters are told where it is.
- **Columns that the lost changes added become dropped ones,** or the next `ADD COLUMN` would show their values. A wider type or a NULL waits for the operator's `ALTER TABLE`, since views depend on those.

## What it does not do

Buckets decide one by one, so a lost transaction may stay in part. No rule can avoid that: one bucket's replicas may all have merged it, while the only disk left of another never got it, so neither all nor none of it exists.
What can be done is to show nobody that part unasked. A table that adopts a head is closed to all but admins, as a found one is. It is marked at the adoption, since judging by the list would close, at an upgrade, tables that were checked long ago.

A table that the lost changes dropped, truncated or gave another layout has nothing left under its id, but [its copy is found](lost-and-found.md).
Values that a lost change let pass a `VARCHAR`'s length are read as they are.
