# A transaction beside a feed took room by the square of its length (K27)

**How it showed.** The thirds of 600 `INSERT`s wrote 280, 655 and 1,061 KiB beside a feed to the same bucket, and 94 KiB each without it. An outside test of limits measured that.

**Cause.** Each statement checks its keys by linking a private head. After another's commit, that listed all of the transaction's segments again.

**Fix.** The coordinator keeps the rows of small segments. When the bucket's head has moved, it merges each run of 32 into its net change, and those by size (`writer/src/net_changes.rs`). Private heads list the net changes.
The commit still links the first segments, so what is stored and what conflicts are as before. A rollback drops the merges that cover what it undoes. No format changes.

**The trap.** A private head is named by its count of segments. So a list may shrink only on a committed head that the transaction has not read before.

**What else was weighed.** Storing runs of ordinals would leave time and memory as they were. Checking an `INSERT` on the old head would report a duplicate late. Linking only a statement's own segments would not help one row that is changed again and again.

**What is left.** A feed's changes with versions are not merged, nor is a statement of over 512 rows or 64 KiB.

**Test.** `tests/faults/test_old_pins.py` for the room, and `tests/test_net_changes.py` against a model. For what is left,
`test_a_late_statement_takes_no_more_room_than_an_early_one` in `tests/test_open_room.py` is expected to fail.

**Cost.** Up to 4 MiB on the coordinator for a transaction that reads its own changes, counted against its user. A change that has been merged gets its `40001` at the commit, and not at the next statement.
