# A commit was confirmed on staged rows that had rotted

**How it showed.** A developer, who was trying what [an earlier fix](open_load_is_never_repaired.md) had left, flipped one bit of an open load on each voter. `COMMIT` succeeded, and the table gave `58000`.
With time for the scrub between the flips, it found the first two, nothing repaired them, and `COMMIT` got `58000`.

**Cause.** A replica verified a segment as it arrived, and hours later voted for it because its index still had it. Repair knew only committed heads.

**Fix.** Before a replica answers a link that lists segments which were sent earlier, it reads them and checks their checksums (`replication/src/checks.rs`). It does so beside the log's writer, in turns with other commits' checks,
and once for each copy, so a commit that links again is quick. A damaged one counts as missed: it is fetched from a peer, or pieced together from the damaged copies (`gaps.rs`). Otherwise the replica refuses.
A worker that finds a staged segment damaged, by the scrub or otherwise, fetches a good copy at once. A commit's deadline of 120 s grows by a second for each 20 MiB of its rows, so that a large load has time to be read.

**Test.** The five tests with `rotted` in their names, in `faults/test_repair.py`. That of piecing together passed before too, when it was done after the commit.

**Cost.** Each replica reads a load once more, at `COMMIT`. Commits whose rows travel with their links, and private links, read nothing. No format or message changed.
A coordinator of an earlier build still gives a load 120 s in all. While one of a bucket's voters is down, a load that is being verified may join the lock queue, which slows other commits to its tables, as a long check of keys does.

**What failed.** Nothing. A worker could have answered every few seconds with its progress, but coordinators take such an answer for a failure, and would give up 8 s into the check of keys that follows.

**Left.** Like the scrub, it reads through the kernel's cache. Rot under a cached page is found only once that page has gone.
