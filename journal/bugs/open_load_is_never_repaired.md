# An open transaction's staged rows were never repaired

**How it showed.** A tester of the core left a large `INSERT` open, and gave each worker in turn an empty disk, waiting until it was healthy. `COMMIT` got `58000`. So it did when three workers were lost for good and replaced in turn.

**Cause.** Repair, moves and `/healthz` knew only committed heads. Staged segments were fetched only for a link, and by then no copy was left.

**Fix.** A worker that starts, or is given a bucket, asks its peers what they have of the commits that may still win, and fetches it (`replication/src/gaps.rs`). It takes the private heads too, since
the transaction's next statement stands on them. It is not healthy until it has tried each peer once, and asks again every 5 s those that failed.

**Test.** `test_an_open_load_outlives_all_of_its_voters_if_they_are_lost_in_turn` in `faults/test_repair.py`.

**Cost.** A new call between workers, `ListStaged`, which earlier builds decline. A worker that starts is healthy later by the time that the fetch takes, and by up to 2 s if a peer is silent.
A move does not wait for that fetch, which begins with the learner's next heartbeat.

**What failed.** Nothing.

**Left.** Another developer tried both gaps. One bit rotted on each voter in turn, 68 s apart. The scrub found the first two, and `COMMIT` still got `58000`. With reads in between, the rows were repaired.
With no time for the scrub, `COMMIT` succeeded and the table gave `58000`. Both were [mended later](commit_of_rotted_staged_rows.md).
The move did not show, so it has no test. Three voters of 2 million staged rows were drained, in turn and at once, and killed 12 s apart. Each learner had its copy by then, and the commit was whole.
