# RESUME skipped undone parts that had no label

**How it showed.** After a restore, a part that 0.2.0 had loaded, or one from over 10,000 parts ago, counted as loaded though the table lacked it. It was a known limit of the fix of o7.

**Cause.** Only its label places a part before or after a snapshot.

**Fix.** A lineage also notes when each snapshot or backup was taken. If that lies among parts without labels, and the list has one that may be later, the load gets `42710`, which says how to mend the list.
A list that went back to the same moment is believed, and so is one that a run has added to since.

**What else was weighed.** Loading such parts again by their times would let a wrong clock double rows. And 0.2.0 noted when a load began, not when its part was committed, so the same list and backup can stand for either outcome.
For that reason a part counts as later if it began less than a day before the backup.

**Test.** `tests/faults/test_resume_after_an_upgrade.py`, and `catalog/src/resumed_parts.rs`.

**Cost.** About 70 bytes for each restore of a table. A list may need mending though nothing was undone.
