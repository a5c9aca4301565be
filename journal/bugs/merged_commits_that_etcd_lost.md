# After `--vouch present`, a table that was being written never read again

**How it showed.** etcd went back to a member that lacked some seconds of commits. Their tables gave `58000` for good.

**Cause.** The workers had merged away the heads of that version, which lay below the watermark.

**Fix.** Go on from a version that they still hold. Each coordinator saves its snapshot about once a second (`catalog/src/spare.rs`), and the watermark trails by three.
One that meets a new era, and knows a later version than that went on from, begins one more era from its own. That is a compare-and-swap on the era's first change, and no
worker acts on an era before it has joined again. So the confirmed commits come back too, all but the last second's if every coordinator has restarted.
At first the quickest coordinator decided, even with an empty disk. Now an era is neither read nor changed until every session shows that its coordinator has met it, or has expired.

**Test.** `test_coordinators_bring_back_the_commits_that_etcd_has_lost`, with coordinators that run on, that restart, and that start just after one without a spare. The test of [c1](c1_vouch_present_never_serves.md) now empties their disks too, or it would lose nothing.

**Cost.** While the catalog changes, each coordinator encodes and syncs a snapshot every second, in a sixth of its time at most. So the spare of a catalog that takes over half a second
to save may be too old. A checkpoint has one more field. After the override, a coordinator that stays away holds the cluster up for 15 s. Restoring etcd from a copy no longer takes a cluster back in time, unless the coordinators' disks are emptied.

**What failed.** Taking each bucket's newest head from its workers. They merge and forget bucket by bucket, and a link does not name its commit's other buckets, so that would show halves of transactions.

**Left.** If the coordinators have lost their disks too, or those with a fresh spare start over 15 s after another, nobody knows in time a whole version that the workers hold.
A late spare cannot be used: the workers have deleted the lost tables by then, so it would show halves of transactions. Keeping the watermark behind the slowest member of etcd would
stop all compaction while one is down. Workers could keep spares, but those would have to be encrypted and signed, since they hold the roles. [They now do](spares_on_workers.md).
