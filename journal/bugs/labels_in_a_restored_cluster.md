# A restored cluster skipped loads that it lacked

**How it showed.** A load had been undone by a restore, and a backup was taken before its repeat. In the cluster of that backup, the repeat stored nothing if it had two tables or used `RESUME`. So did any load after one table was taken from an older backup. Two outside tests found it.

**Cause.** The backup left out only the undone labels of single tables, a part without a label counted as loaded, and so did every label that a restore had brought.

**Fix.** A backup has all labels, and each table's [lineage](../lineage-of-restored-tables.md) among them.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** See that page.
