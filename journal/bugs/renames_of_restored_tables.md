# Loads were doubled after a table that had once been restored was renamed

**How it showed.** Two such tables exchanged their names, or a job renamed one, or rows were copied into one before its swap. A repeat, or the next `RESUME`, then stored its rows again. An outside test of the lineage found it.

**Cause.** The first lineage took every later rename for the swap of a restore, and was sure that the table lacked what had been loaded under other names.

**Fix.** Only a table that was restored aside gets a gap, and only when it takes its source's name. If it was written to meanwhile, nothing tells of any load since its snapshot or backup (a second test found that those before the restore were still doubled), and the repeat gets `42710`.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** After such a swap, the list of a `RESUME` must be mended by hand, as its error says.
