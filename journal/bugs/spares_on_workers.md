# After `--vouch present` without a coordinator's spare, confirmed commits were lost though the workers held them

**How it showed.** etcd went back to a member that lacked some seconds of commits, and the coordinators had lost their disks, or the one with a spare started over 15 s late. The tables that
had been written gave `58000` for good. The developer of [the spares](merged_commits_that_etcd_lost.md) left it as a known issue.

**Cause.** Only coordinators knew a whole version that the workers still held.

**Fix.** Three workers in as many zones keep a spare too (`controller/src/keepers.rs`). It is encrypted and authenticated under a key in etcd (`catalog/src/spare_key.rs`), so a worker's key can
neither read the roles nor forge them. No era is settled before those workers have been asked. A worker that has moved cannot join until then, so it is asked at the address in its heartbeat.

**Test.** `test_workers_bring_back_the_commits_that_no_coordinator_has` in `test_lost_disks.py`. The test of [c1](c1_vouch_present_never_serves.md) now deletes the workers' spares too, or it would lose nothing,
and that of the coordinators' spares damages the worker's.

**Cost.** With etcd, while the catalog changes, the leader encodes one more snapshot each second, in a sixth of its time at most, and three workers receive and sync it. After an override nothing is served until a worker
has answered, and for up to 60 s more while most of the three are away. There are two new calls, sent from feature version 5 on, and a new key in etcd, `spare-key`.

**What failed.** Nothing. Waiting for a coordinator that is known to have a spare was not built: it would not help if that disk is gone.

**Left.** With two of etcd's disks, every coordinator's and those three workers' lost or away at once, the override gives the commits up, as the operator was told. So it does if a snapshot takes so long
to save that every spare is older than the watermark, or if the member that is left has been away since before the key was drawn.

A table whose lost commits were merged then gives `58000`, and we found no fix for that. A merge keeps neither which commit a row came from nor the rows that were deleted, so the version that etcd is left with is on no disk.
The version that is on the disks is in no catalog. Taking each bucket's newest head [shows halves of transactions](merged_commits_that_etcd_lost.md), and may show a commit that never was. That would be a wrong answer in the place of an error.
Only a watermark that waits for etcd's slowest member would keep the old version, and it would stop all compaction for as long as one is down.
