# With no fault, a commit that had lost its race got 40003

**Who found it.** A reproduction from outside, with a busy coordinator beside a quiet one.

**How it showed.** The quiet one's `UPDATE` got "its place in the log has been trimmed since". Nothing had been trimmed, and it was not committed.

**Cause.** The winner of a version was looked up only among the last 64 entries, or 4 MiB, that the coordinator has at hand. Its proposal may be half a second old.

**Fix.** If the winner is not at hand, it is read from the store. It counts if another entry follows it, since only a chosen entry is appended to.

**Also weighed.** Keeping more entries at hand, which only moves the limit.

**Test.** `catalog/tests/stores.rs`.

**Cost.** One read, in that case alone.
