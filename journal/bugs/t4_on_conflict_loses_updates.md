# ON CONFLICT DO UPDATE could lose updates

**How it showed.** One that set every column from `excluded` overwrote an `UPDATE` that was confirmed later than it, if it was in
a block. Through a view of its own table it lost most concurrent increments.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Such a statement was a blind upsert unless its text had the table's name, whatever transaction it was in.

**Fix.** It is blind only if it is a transaction by itself and its plan scans no table (`needs_view` in
`coordinator/src/query.rs`). Otherwise its keys are checked as an `UPDATE`'s are.

**Test.** `test_a_blocks_upsert_does_not_overwrite_a_later_update` and the two after it, in `tests/test_changes.py`.

**Cost.** Such upserts can now fail with `40001` in a block or a batch. There each makes its own small segments, though it needs
no private head.
