# RESUME doubled a file long after a restore was taken back

**How it showed.** It took 10,000 more parts, or a move to another cluster. An outside test of the lineage found it.

**Cause.** The row of a part that was held again kept its mark, which wins once the label is forgotten.

**Fix.** A run takes the mark off.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** None.
