# A repeat was skipped after a refill had undone its deletes

**Found by** a reproduction from outside, after reading the code.

**How it showed.** Rows were copied back from a restored table, among them a key that a labelled feed had deleted. The feed's repeat succeeded, and the key stayed.

**Cause.** Only a write that removes rows ended what a table was known to hold.

**Fix.** [Any write by SQL ends a proof](../proofs-of-repeats.md). A mark in the checkpoint says since when all writes are noted, so that 0.3.0's records prove nothing about additions.

**Test.** `tests/test_proofs_of_repeats.py`, and `tests/faults/test_labels_across_an_upgrade.py`.

**Cost.** A repeat that a restore concerns gets `42710` after a plain `INSERT` too.
