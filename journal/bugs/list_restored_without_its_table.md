# RESUME doubled files after its list alone was restored

**How it showed.** The list was dropped, and restored from an earlier backup. The next run loaded the later files again. An outside test of the operator's tools found it.

**Cause.** Only the table's [lineage](../lineage-of-restored-tables.md) was asked, and never the list's.

**Fix.** If the table holds a part that a restore has taken from the list, the load gets `42710`. Nothing else knows that part's files. The user restores the table too, empties it, or lists the files with the version `any`.

**What failed.** The first fix believed the list if the table had ever gone back to an earlier moment, whatever was loaded since.

**Test.** `tests/test_loads_and_restores.py`, with each remedy.

**Cost.** None for a list that was never restored.
