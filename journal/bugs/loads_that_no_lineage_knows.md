# A repeated load stored nothing in a table that came back, or that had moved

**How it showed.** An outside test of the lineage found both.

- A restored table was swapped in and loaded, and the original was renamed back. The load's repeat stored nothing.
- A table was restored, and went to another cluster with its list by `BACKUP TABLE` before `RESUME` had run again. The undone files were never loaded.

**Cause.** Only restored tables had a [lineage](../lineage-of-restored-tables.md), and a partial backup had no labels.

**Fix.** A restored table that takes a name *displaces* every table that has had it. Those are then aside, just as one that is restored under another name, and get a gap when they come back.
The labels of a table's parts go into every backup of it, and come out with every restore of it.

**What failed.** Counting every rename [doubled loads](renames_of_restored_tables.md). A displaced table that was written to before it came back displaces none: a job that fills two tables in turn would else be in doubt at every swap.

**Elsewhere.** `UNDROP` of the original had the same fault, and so had a second swap of the restored table, and a list from a later backup than its table's.

**Test.** `tests/test_loads_and_restores.py`, also with random swaps among several restored tables.

**Cost.** The catalog keeps the last 16 names of each renamed table. A partial backup has up to 10,000 labels more.
