# A `RANGE` of days was refused with hours, or beside a change of the clocks

**How it showed.** In Oslo, `sum(n) OVER (ORDER BY at RANGE '7 days' PRECEDING)` got `0A000` if any row was within an hour of such a change.

**Cause.** DataFusion finds a frame's ends in UTC, so the key was made a local time, which is out of order there.

**Fix.** The call becomes one of `over_days_in_zone` (`functions/aggregate/zoned_frame.rs`), which keeps the rows that it may need and finds each frame by the zone's calendar.
As in PostgreSQL, a frame's ends never go back.

**Test.** `tests/slt/zoned_frames.slt`, and `time_zones.slt`, which expected the refusal.

**Cost.** Such a frame's rows are held one by one, at some hundreds of bytes each. During an upgrade, a worker of an earlier build refuses the function.
