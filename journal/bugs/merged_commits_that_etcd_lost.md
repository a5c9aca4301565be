# After `--vouch present`, a table that was being written never read again

**How it showed.** etcd went back to a member that lacked some seconds of commits. Their tables gave `58000` for good.

**Cause.** The workers had merged away the heads of that version, which lay below the watermark.

**Fix.** Go on from a version that they still hold. Each coordinator saves its snapshot about once a second (`catalog/src/spare.rs`), and the watermark trails by three.
One that meets a new era, and knows a later version than that went on from, begins one more era from its own. That is a compare-and-swap on the era's first change, and no
worker acts on an era before it has joined again. So the confirmed commits come back too, all but the last second's if every coordinator has restarted.

**Test.** `test_coordinators_bring_back_the_commits_that_etcd_has_lost`, with coordinators that run on and that restart. The test of [c1](c1_vouch_present_never_serves.md) now empties their disks too, or it would lose nothing.

**Cost.** While the catalog changes, each coordinator encodes and syncs a snapshot every second, in a sixth of its time at most. So the spare of a catalog that takes over half a second
to save may be too old. A checkpoint has one more field. Restoring etcd from a copy no longer takes a cluster back in time, unless the coordinators' disks are emptied.

**What failed.** Taking each bucket's newest head from its workers. They merge and forget bucket by bucket, and a link does not name its commit's other buckets, so that would show halves of transactions.

**Left.** If the coordinators have lost their disks too, or one with an old spare or none serves first, nobody knows a whole version that the workers hold.
