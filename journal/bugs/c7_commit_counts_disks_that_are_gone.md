# A commit counted disks that were gone

**How it showed.** A coordinator was paused after its links had been acknowledged. The workers got new disks in turn, each healthy before the next. The
coordinator woke and confirmed a commit that no disk had, and the bucket gave `58000` for good.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** An acknowledgement was kept for as long as its parent stayed the same. Repair knows only the heads that the catalog names, so a new disk was
healthy without the link. A promotion's `CatchUp` and a seal's holders were kept in the same way.

**Fix.** A worker draws an id at each start, and gets no reply to its heartbeat until a `Join` has recorded it. Whoever asks a worker notes its start, and
counts the answer only at a version that has the same one. So a new disk either joined before the compare-and-swap, and is asked again, or joins after
it, and must fetch that head to be healthy. A seal's holders are also asked again in every round. Staged segments need nothing: a replica links only what it has.

**Test.** `test_lost_disks.py`; disks are replaced under commits in the writer's simulation, and under seals in theirs; `promotion.rs` has the learner.

**Cost.** A start is a change to the catalog, so a worker cannot start while that is full. A crowd of 600 shares a few changes. `Heartbeat`, `Joiner` and
`Member` have a new field, which fcc8f3c passes over: a start that a node of that build makes or records is not known.

**What failed.** Comparing the ids alone was dropped on paper. The paused coordinator has heartbeats of the old runs in its sockets, and records them
again when it wakes. So a start includes the version that recorded it.
