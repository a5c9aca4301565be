# During an upgrade, a migration lost the open rows of an old coordinator

**How it showed.** Tables were swapped and columns replaced through an upgraded coordinator. Blocks that were open on one of fcc8f3c then committed into
the renamed table or the dropped column: 9 of 1,750 commits.

**Cause.** That build has no [premises](t1_ddl_loses_concurrent_writes.md). It commits rows by the ids of their table and columns.

**Fix.** A session's record says whether its coordinator checks premises (`catalog/src/unchecked.rs`). While one that does not may still commit, the catalog
appends no rename of a table or a column, and no dropped column, of a later build. One whose session has expired may only be paused, so the others pass its name on
among their records, until a later build has that name or address, or the feature version is 3.

**Test.** Those of `unchecked.rs`, and `test_no_migration_strands_the_open_rows_of_a_coordinator_without_premises`, which is skipped unless `BERTH_FCC8F3C` names such a build.

**Cost.** Those statements get `58000` for part of the upgrade, which stops dbt's table swaps. Builds of 33dacdf count as unchecked until the feature version is 3.
A session's record has one more field, which earlier builds pass over.

**What failed.** Making the old block fail instead. Up to 1 MiB it has no commit id before its `COMMIT`, so no fence reaches it, and a fenced writer registers anew.
Its links may find a quorum of old workers. Asking its coordinator to end it does not work across a cut link.

**Left.** A migration that fcc8f3c runs itself. `BEGIN; INSERT INTO u SELECT * FROM t; DROP TABLE t; COMMIT` puts nothing in the catalog before its commit, and that
build drops by id whatever has been written, so nothing that another coordinator commits can fail it. Refusing all writes meanwhile would only send them to the old
coordinators, which lose them alike. With `LOCK`, it is safe against writers on upgraded ones. Also, an old coordinator that starts, and takes rows, between a
migration's look at the sessions and its compare-and-swap is not seen.

Nor is one that is paused or cut off from before the first coordinator is upgraded until after the migration: the earlier build has deleted its session and its writer, so nothing names it.
Only refusing every rename until `FINISH UPGRADE` would cover it, in every cluster that keeps its way back open.
