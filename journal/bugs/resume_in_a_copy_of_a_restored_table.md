# RESUME got 23505 in a copy of a restored table

**How it showed.** Every run failed. A second outside test of the lineage found it.

**Cause.** The copy has no lineage, so an undone part and its reload both counted as held, and both wanted the file's key.

**Fix.** A part stays marked if a later one has its file.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** None.
