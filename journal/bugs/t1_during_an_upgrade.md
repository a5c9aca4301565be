# During an upgrade, a migration lost the open rows of an old coordinator

**How it showed.** Tables were swapped and columns replaced through an upgraded coordinator. Blocks that were open on one of fcc8f3c then committed into
the renamed table or the dropped column: 9 of 1,750 commits. After the first fix, so did those of one that had been paused since before the upgrade.

**Cause.** That build has no [premises](t1_ddl_loses_concurrent_writes.md). It commits rows by the ids of their table and columns. And a coordinator that
is away loses its session and its writer, so nothing names it, and it registers anew when it is back.

**Fix.** Below feature version 3, a catalog in etcd takes no rename of a table or a column, and no dropped column, from a later build (`catalog/src/unchecked.rs`).
`FINISH UPGRADE` is the fence: fcc8f3c cannot read past that change, so none of its compare-and-swaps wins again. An embedded catalog has only one coordinator, and is exempt.

**Test.** `a_rename_waits_until_no_coordinator_without_premises_can_come_back` in `catalog/tests/stores.rs`. With `BERTH_FCC8F3C` naming such a build, also
`test_no_migration_strands_...` in `faults/test_upgrade.py`, where a paused coordinator comes back before `FINISH UPGRADE` and after it.

**Cost.** In a cluster that fcc8f3c made on etcd, those statements get `58000` until `FINISH UPGRADE`, even with every node upgraded. That stops dbt's table swaps.
Clusters that later builds made pay nothing. A session's record loses the field of the first fix, which 864d94a can do without.

**What failed.** The first fix refused only while the sessions showed an old coordinator, and passed on the names of those that had expired. It could not know of one
that had expired earlier, or started just then. Nor can the old block be made to fail instead: up to 1 MiB it has no commit id before its `COMMIT`, its links may find
a quorum of old workers, and asking its coordinator does not work across a cut link. A tip that fcc8f3c can read but not swap would fence it, but any start of that
build rewrites the tip, so a rollback would lift the fence.

## Left: a migration that fcc8f3c runs itself

A transaction that a coordinator of fcc8f3c commits, and that drops, truncates or renames a table or drops a column, loses what others have written there since it read.
That is so before the upgrade, and until its last such coordinator has stopped. `BEGIN; INSERT INTO u SELECT * FROM t; DROP TABLE t; COMMIT` puts nothing in the catalog
before its commit, and needs no worker for the drop. So a later build can only leave the catalog in a state in which the old code refuses the commit. These were tried on fcc8f3c:

| State | Result |
|---|---|
| A view over the table | `DROP TABLE` gets `2BP01`, as would every honest one. `TRUNCATE` passes |
| A visible table in a schema that does not exist, put there by `Change::CreateTable` | The migration gets `40001`, and `INSERT` and `UPDATE` go on. But so does every commit with an edit get `40001`: `CREATE TABLE`, temporary tables, views, roles and `LOCK` |

The old code makes no other check of a drop, so no fence is narrower than the second. We did not keep it, because it cannot be both tight and reversible. A block may stay open
for any time, unseen, so the fence must stand for as long as any old coordinator runs. If it goes with the upgraded coordinators' sessions, their crash lets that block
commit over the rows that they confirmed. If it stays, a cluster that has gone back can never create a table again, unless an operator restarts every coordinator and then removes it by hand.
Either way old coordinators would run no DDL during an upgrade, and the same migration would still lose rows a moment before the first coordinator is upgraded.

Refusing writes on upgraded coordinators would only send them to the old ones, which lose them alike. With `LOCK`, an old migration is safe against writers on upgraded ones.
