# An old snapshot kept every later row of a table without a key

**How it showed.** Beside an idle `REPEATABLE READ` transaction, the disks grew with every `UPDATE` of such a table. Rows that were loaded and deleted after it began stayed, whatever `VACUUM` did.

**Cause.** The records that a check needs kept each deleted key once. Without a key that is each version of each row.

**Fix.** A joined record keeps only the rows that were live at its parent (`storage/src/changes/join.rs`). A check asks only about rows that its transaction has read,
and one of those that was no longer live at the parent is in an earlier record, or has expired.

**Test.** `faults/test_room_on_disks.py`, and the model in `storage/tests/changes`, which has tables without a key under long pins.

**Cost.** While something old is pinned, such a table's tombstones are looked up once more, in the pinned version. No format has changed.
