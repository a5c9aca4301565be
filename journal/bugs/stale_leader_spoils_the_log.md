# A leader that had been cut off spoiled the catalog's log for good

**Who found it.** A reproduction from outside, which cut coordinators off while it recorded what clients saw.

**How it showed.** The leading coordinator was cut off for 25 s just after a `VACUUM`. Once back, it failed every statement and said that it was healthy. No coordinator could start again.

**Cause.** `Log::checkpoint` took its newest version, waited for etcd, and then read a later checkpoint that the next leader had written. A purge was pending, so it wrote its old version over that one, and trimmed the log up to the later one.
The write was guarded by its own version's entry, and not by the checkpoint that it had read.

**Fix.** A transaction has several guards, and names all that it was decided on. Every write was gone through:

| Write | Guarded by |
|---|---|
| A checkpoint, and a trim | The checkpoint that was read (new), and its own version's entry. It is never older than that checkpoint (new) |
| A repair's term and log | The tip, and the term that was read, which is not a later one (new) |
| A change of keepers | The ballot, and the change that was read (new). A repeat of step 0 could land after step 2 |
| An entry, a claim, a first term, a new cluster, the end of a session | The key that it replaces, as before |
| A chunk | Nothing but the chunk before it: its key has a random nonce |
| A lease, a member's quota, an embedded catalog's runs | Nothing: each has one writer, and an older lease only holds more back |
| The contender, a turn, and a repair's note | Nothing: they are advisory |

A log with a gap reads as an empty store, so the repair that follows a lost etcd fills it from the keepers. Such a store no longer vouches for keepers that have restarted.
A coordinator whose reads of the log have failed for 3 s is not healthy.

**Also weighed.** Deleting a log that has a gap, so that no new path is needed. That would stop the coordinators that still follow it, even while the keepers are away.

**Test.** `catalog/src/log/simulation.rs` stalls three leaders between any two requests, and repeats requests. It fails without any one of the new guards. `tests/test_stale_leader.py` has the repair and the health.
The cut itself was repeated 50 times with no failure, and no log needed repair. Under 0.3.0 one of the first five failed.

**Cost.** One more read for each load of a checkpoint, and up to three for a repair. No format changes. Until the last coordinator of 0.3.0 has gone, it can still leave a gap.
