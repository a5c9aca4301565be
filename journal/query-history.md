# The history of queries

## The problem

Each coordinator remembered 32 MiB of queries, until it stopped. Nobody could say who had used the cluster last week, or since when a dashboard had been slow.

## Where it is kept

| Option | |
|---|---|
| A file on each coordinator | Coordinators keep nothing that they need, and a query would have to reach them all |
| The catalog | 80 queries a second are 200 million rows in 30 days |
| **An ordinary table** | Chosen. Replicas, expiry, pruning and joins come with it |

- **It commits by itself, and not in a group.** A group's members share one outcome, so a history whose replicas were down would have held up clients' small commits.
- **Rows are upserted by key.** A commit whose outcome is unknown is then simply repeated. A label would do that too, but would add to the catalog every 10 s.
- **It keeps shapes, and neither constants nor errors' messages.** `DELETE ... WHERE email = '...'` would otherwise keep for 30 days the very value that a purge is to erase.
- **Own rows are a built-in [policy](policies.md).** It is not stored, so it cannot be dropped, and it binds `BYPASSRLS` and the read-only users of the file too.
- **A write's row waits for its transaction,** so that one that was rolled back is not recorded as finished.

We expected the table to go unnoticed. It did not: tests, and so presumably operators' scripts, count replicas and links exactly. `system.replicas` and the workers' counts now leave it out.

It met four more features, each of which was a bug:

- A view that was not yet committed, or a policy's subquery, read all rows with its owner's rights. Both are refused.
- `rows_read` counted rows that a policy hides, so a role could find a hidden value by bisection. Those counts are NULL under policies.
- A history that was made within an accepted loss came back as a table in `lost_and_found`. Workers know only a lost table's types, so it now ends in four hidden columns that mark it.
- Its three replicas kept a cluster from being drained below three workers. Such a drain now lowers them first. Dropping the table would have been simpler, and would have lost it.

Its cost to dashboards, which should be under 2%, has not been measured by itself.
