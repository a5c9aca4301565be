# Automatic snapshots filled a role's room in the catalog

**Found by** a tester of the operator's tools, on a real cluster.

**How it showed.** A role refilled 40 wide tables once between snapshots. From the 13th run on, its `TRUNCATE` and `CREATE TABLE` got `54001`, with nothing in the recycle bin to purge.

**Cause.** A truncated table's earlier id stays while a snapshot has its rows, and counted for its owner. The snapshots' own limit counted only the images, which are far smaller, so they never gave way.

**Fix.** A table that only automatic snapshots keep counts against their 64 MiB, and against no other limit (`catalog/src/room.rs`, `controller/src/snapshots.rs`).
Leaving it out of both would have left the catalog without a bound.

**Test.** `test_automatic_snapshots_give_way_to_a_role_that_refills_its_tables`, in `tests/test_catalog_limits.py`.

**Cost.** Snapshots give up such tables at 64 MiB in all, where admins' could reach 256 MiB before all DDL failed.
