# VACUUM waited for workers that were back

**How it showed.** [The check from outside](../outside-check.md#the-fifth-repeat) found it: on a starved host whose workers failed every few seconds, 13 of 115 `VACUUM`s of 100 rows met their timeout of 20 s.

**Cause.** Two pauses of the sealer outlasted their reasons. A worker that had missed one call was not asked for 5 s, though it had started again, or there was no quorum without it. With faults in turn, those pauses followed each other.
And a seal rested twice as long after each failure, up to 30 s, whatever had changed since.

**Fix.** A worker that starts again is asked at once, and so are those without which a built seal has no quorum. A seal's rest ends, and its failures are forgotten, when one of its voters comes back or a purge begins to wait for it
(`controller/src/sealing/progress.rs`). On a full disk it still rests longer each time.

**Test.** In `progress.rs`, by a simulated clock: 1 s for 30.5, and 0.5 s for 5. Six workers also shared two cores with twelve busy loops for 150 s, while single workers, zones or all were killed, paused or wiped for up to 7 s.
The slowest of about 300 `VACUUM`s took 13.5 s before, and 7.4 s after.

**Cost.** While most voters of a bucket are paused, each round of seals waits 2 s for them, until the failure detector has them as away.

**What failed.** We did not get a `VACUUM` to 20 s again, so we do not know how much each pause gave to the timeouts that the check saw. With one fault at a time on an idle host, the slowest took 5.2 s.
