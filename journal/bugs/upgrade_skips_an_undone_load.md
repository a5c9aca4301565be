# An undone load was skipped across an upgrade or its rollback

**Found by** following the manual's upgrade from outside.

**How it showed.** A table was restored under another name and swapped in. A load from between the two was skipped after a rollback to 0.2.1, and also if `FINISH UPGRADE` came while the restore was open.

**Cause.** 0.2.1 judges by each table's own gaps, which 0.3.0 no longer extended. And a restore chose its form at its statement, not at its commit.

**Fix.** Before feature version 8, a table that takes a restored name or others' rows gets a gap for all labels since. A restore in the old form gets `40001` once the upgrade is over.

**Test.** `tests/faults/test_labels_across_an_upgrade.py`.

**Cost.** 0.2.1 refuses more repeats after a rollback.
