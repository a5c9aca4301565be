# Automatic snapshots filled a role's room in the catalog

**Found by** a tester of the operator's tools, on a real cluster.

**How it showed.** A role refilled 40 wide tables once between snapshots. From the 13th run on, its `TRUNCATE` and `CREATE TABLE` got `54001`, with nothing in the recycle bin to purge.

**Cause.** A truncated table's earlier id stays while a snapshot has its rows, and counted for its owner. The snapshots' own limit counted only the images, which are far smaller, so they never gave way.

**Fix.** A table that only automatic snapshots keep refuses nobody's DDL. It has the room that other tables leave of the three limits, and gives way past that (`crowded_out` in `catalog/src/room.rs`): stale copies of a name first, oldest first. So it goes only where DDL would have been refused.

**What else was tried.** The first fix counted such tables against the snapshots' own 64 MiB, largest first. A tester of that fix found that refills kept this room full, so that a large table that was truncated by mistake lost its snapshot within seconds. With no limit, the catalog would have no bound.

**Test.** `test_automatic_snapshots_give_way_to_a_role_that_refills_its_tables` and the next, in `tests/test_catalog_limits.py`.

**Cost.** A role near its limit keeps few truncated tables in automatic snapshots.
