# A snapshot was dated before commits that it had

**How it showed.** On a very busy machine, CI's test of `berth.as_of` with a time read the snapshot after that time.

**Cause.** A coordinator took the whole round trip off each worker's time. So slow replies put the agreed clock back, by up to a second, also where it must not be early.

**Fix.** A worker's clock differs from the coordinator's only by what the round trip cannot explain. Retention, the recycle bin and purges use the same clock.

**Test.** `test_a_time_means_the_newest_snapshot_that_is_no_later` failed once, by chance. The unit test in `crates/writer/src/clock.rs` has the case, and was written with the fix.

**Cost.** None.
