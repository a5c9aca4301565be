# One full disk stopped the repair of a lost worker

**How it showed.** Half of a dead worker's buckets were dealt to a full one, and stayed at two replicas.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Learners were picked by count alone. A move that made no progress was kept, and one to a learner out of reach was dropped with none in its place.

**Fix.** A worker says which replicas it keeps failing to fetch, and whether for want of room (`stalls.rs`). The leader rests a learner that is full or away, and
otherwise only that bucket on that learner (`setbacks.rs`). The layout picks the next best, and buckets that have stalled come last. That may cost a bucket its third zone
for a while, but never its second, and a drain first waits `replace-after`.

**Test.** `faults/test_repair.py`, with a full learner and one without peers; the controller's `simulation.rs`; `moves.rs`.

**Cost.** A new call, `ListStalls`. Earlier builds decline it, so their stalls go unnoticed. A learner that has recovered may rest for another minute.

**What failed.** A timeout on a move was dropped on paper, since a large bucket takes hours. So was resting the learner for any stall: one bucket that nobody has would
rest them all in turn.
