# A load between a restore and its swap was never stored again

**How it showed.** A table was restored under a new name, a load went to the old one, and the two were swapped. The load's repeat succeeded with no rows. An outside test of the operator's tools found it.

**Cause.** What a table lacked ended at the restore's commit, though it took the name only later.

**Fix.** Its [lineage](../lineage-of-restored-tables.md) gets a gap for that time at the swap.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** See that page.
