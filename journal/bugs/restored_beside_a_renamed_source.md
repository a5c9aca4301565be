# A second restore and swap refused all loads

**How it showed.** It followed a recovery that had renamed the damaged table. A second outside test of the lineage found it.

**Cause.** The first table counted as restored aside, since its source had another name by then.

**Fix.** A table that gets the name from its snapshot or backup is not aside.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** None.
