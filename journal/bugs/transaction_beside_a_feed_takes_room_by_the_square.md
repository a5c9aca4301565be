# Beside a feed, a transaction takes room by the square of its length (K27): still open

**How it showed.** 300 one-row `INSERT`s, each after another's commit to the bucket, write ever more bytes.

**Cause.** A private head stands on a committed one. Once that moves, the next statement links all of the transaction's segments again, and the replica checks them again.

**Fix.** None was built.

**What was weighed.** Storing runs of ordinals would pass the test, and leave time and memory as they are. Checking an `INSERT` on the old head would report a duplicate late, which is u1. Merging a transaction's own segments would do, but each keeps the head that it read and its place among savepoints.

**Test.** `tests/faults/test_old_pins.py`, expected to fail.

**Cost.** None.
