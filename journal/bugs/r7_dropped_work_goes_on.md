# A rollup or a seal could not be stopped

**How it showed.** A view with a slow function kept a core for hours after it was rolled back, and no other view was built. A slow
seal of a dropped table did the same to all sealing.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Nobody cancelled a build, and a pass awaited all of its builds. A seal had no way to be cancelled.

**Fix.** Each pass cancels the builds that are no longer wanted. One that has run for a second moves to a spare turn, or is
stopped for a view that is at most half as slow (`worker/src/turns.rs`). A seal asks at each batch whether its table is still
there, and whether another voter's seal has been published.

**Test.** `tests/test_views_harm_nobody.py`: `test_a_slow_view_holds_up_no_other_and_stops_when_it_is_dropped`.
`storage/tests/seals`: `a_seal_that_is_no_longer_wanted_stops`.

**Cost.** One more build may run than before, with the memory of one. Slow builds of several views may be begun more than once.
