# A repeated load stored nothing in the copy of a restored table

**How it showed.** A table was restored, and then copied as the manual says, to give it a key. The repeats of its undone loads succeeded with no rows. An outside test of the operator's tools found it.

**Cause.** A [lineage](../lineage-of-restored-tables.md) passed to a new table only by `TRUNCATE`, a change of layout or a reload.

**Fix.** It passes to any table without one that takes a restored table's name. That lacks the same loads if it is empty, or if its commit had locked the old table, as a copy does. Otherwise its rows may be from anywhere, and a repeat gets `42710`.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** Once anything has been restored, each new table's name is compared with those of the lineages.
