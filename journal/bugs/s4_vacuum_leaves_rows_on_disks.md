# Deleted rows stayed on the disks after VACUUM

**How it showed.** The text stayed if a transaction was open during the `VACUUM`, if an older reader fetched a replicated table afterwards, or if the bucket had moved away.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A worker rewrote its packs once, as soon as its own replicas had the new seals, and not at all without a replica.

**Fix.** Every worker sweeps 8 s after it hears of a purge. It does so again whenever the watermark has come nearer to that version, a replica has left its old seal, or
a commit with segments of the table has ended; and once more after the last. Packs count their records by table, so a sweep rewrites only those with garbage of that table.
Tables no longer wait for each other, and a sweep goes on if its table is dropped.

**Why nothing needed goes.** A sweep only chooses packs for `Store::reclaim`, which copies and syncs all that the index has. Read replicas are dropped as before, only more often: no quorum counts on one. One that has only commits newer than the desired state now stays, since it may be a new voter's.

**Test.** `faults/test_room_on_disks.py` searches the workers' files in the three cases.

**Cost.** Two or three sweeps for a purge, and as many fetches of a replicated table's read replicas. Under a feed each may rewrite the packs that have the table's tails.
