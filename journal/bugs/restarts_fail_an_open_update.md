# A rolling restart failed an open UPDATE

**How it showed.** An `UPDATE` was open while all three of its bucket's workers restarted in turn, under a feed of other keys. Its `COMMIT` got `40001`.

**Cause.** What a commit had written was known only in memory, to replicas that had seen its own link. A restart or a peer's shortcut left a hole, so in the end all abstained.

**Fix.** A replica keeps a *record* of each commit until the watermark passes (`storage/src/written.rs`). Its segments count as live, it is written again when its pack goes,
and a voter that catches up copies the records that it lacks. So empty disks and moves forget nothing either.

**Test.** `faults/test_delays.py` and `faults/test_old_pins.py`. In the undamaged runs with old pins of `storage/tests/changes`, no replica may abstain.

**Cost.** Segments that were kept open in deleted packs are now copied with them. A record is stored as a link to a head that nobody names, which earlier builds collect as garbage,
and is sent only to peers that ask. So no format has a new version. A replica that catches up from an earlier build, or whose records rot, still abstains.
