# A frame with an infinite offset was wrong for a key of infinity

**How it showed.** `RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING` was empty for the key `Infinity`. An outside comparison with PostgreSQL found it.

**Cause.** The bound is the key less the offset, which is NaN. PostgreSQL lets every number in there.

**Fix.** Those rows take their value from a second window, which has no offsets (`binder/src/lower/infinite_frames.rs`).

**What failed.** That alone left the other rows wrong under `DESC`, if the frame starts at `'inf' FOLLOWING`: a frame's start never moves back. In the first window that one key is now the largest finite number.
Ranks and `lag` at first got the second window too, and counted in its smaller partitions. An outside test of the fix found that.

**Test.** `tests/slt/infinite_frames.slt` has every such frame, in four orders.

**Cost.** Up to two more windows, only for an infinite offset.
