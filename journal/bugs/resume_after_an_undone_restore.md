# RESUME loaded a file twice after a restore was taken back

**How it showed.** A restore, a run, a restore to just before the first, and another run doubled a file. An outside test of the operator's tools found it. It came with the fix of o7.

**Cause.** The run deleted the undone parts from its list, and so forgot the load that the second restore brought back. A guard against that missed two cases.

**Fix.** Those rows stay, under other keys, and count whenever the table holds their part. The guard is gone.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** A row in the list for each file that was undone.
