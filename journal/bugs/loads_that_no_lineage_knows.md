# Two ways to lose a repeated load: still open

**How it showed.** An outside test of the lineage found it.

- A restored table is swapped in and loaded, and the original is renamed back. The load's repeat stores nothing.
- A table is restored, and goes to another cluster with its list by `BACKUP TABLE` before `RESUME` has run again. The undone files are never loaded.

**Cause.** Only restored tables have a lineage, and a partial backup has no labels.

**What was tried.** Counting every rename [doubled loads](renames_of_restored_tables.md). Not tried: setting the displaced original aside as a restored table is, and putting the table's own parts in a partial backup.

**Test.** `tests/test_loads_and_restores.py`, expected to fail.
