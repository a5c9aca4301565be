# A large load starved its own connections on a slow link

**How it showed.** The test of [c4](c4_load_fails_on_a_busy_link.md) failed in 6 of 36 runs, most of them side by side: "too few replicas ... silent for 4.2s", with all workers healthy.

**Cause.** Nine connections share one short queue. Those that lose the race for it back off, and are silent until the others are through. A bucket with two such workers had 8 s to get a quorum back,
however much the flush had to send. This is read from the errors and the code. No packets were traced.

**Fix.** A flush allows those 8 s, and as long again as all its bytes would take at 5 MB/s, up to 25 s more (`writer/src/staging.rs`).

**Test.** `faults/test_delays.py::test_a_load_goes_through_a_slow_link`, unchanged. It now passed 36 runs of 36, eighteen at a time.

**Cost.** A large load into a bucket that has really lost its quorum gets its `58000` up to 25 s later. Small commits wait as before.

**What failed.** Stopping the clock while other workers were still receiving, and clearing a worker's failure once it was heard again: 4 of 36 runs still failed.
