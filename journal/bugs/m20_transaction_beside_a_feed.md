# A transaction beside a feed takes room by the square of its length

**How it shows.** The thirds of 600 `INSERT`s wrote 280, 655 and 1,061 KiB beside a feed to the same bucket, and 94 KiB each without it. An outside test of limits measured that. **It is still open.**

**Cause.** Each statement checks its keys by linking a private head. After another's commit, that lists all of the transaction's segments again.

**Considered, and not built.** An `INSERT` of new keys could link only its own segments. But a worker that starts fetches only an open transaction's newest private head (`replication/src/gaps.rs`), which would then not be the one that the transaction reads.
Nor would it help a transaction that changes one row again and again, which must read its own changes. Both need a link that names an earlier link's segments without listing them, and so a new format.

**Test.** `faults/test_old_pins.py`, as a known bug.
