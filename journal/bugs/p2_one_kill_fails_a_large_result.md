# One kill failed a result with a sum of floats, or one whose reader had paused

**How it showed.** A cursor got `58000` after 101,000 rows of `SELECT body, sum(f) ... GROUP BY 1`. So did a plain listing that had rested for half a minute while its table changed.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** No digests were kept of a result with a float aggregate, and no such input was made again. An idle cursor let go of its version while its rows were still on the workers.

**Fix.** All results have digests, and are [replayed](x8_sorted_result_dies_with_one_worker.md) if need be. Where the result is an aggregate's groups with their keys, the digests leave out
the columns that depend on the order of the terms (`planner/src/tree/inexact.rs`). An idle cursor's rest is spooled to the coordinator's disk, and only then is the version let go.

**Test.** `faults/test_delays.py`, `faults/test_results.py`.

**Cost.** An idle cursor takes about 100 MiB of the coordinator's spill folder, or six waves if those are more. Without room there, it keeps its version.

**What failed.** Keeping the version until the client has read on would break the promise that an idle cursor holds nothing back.

**Left.** A result that is sorted by a sum of floats, or joined to one, still fails if the sums that were sent come out otherwise in their last digits.
