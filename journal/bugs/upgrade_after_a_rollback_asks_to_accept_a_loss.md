# An upgrade from 0.1.0 after a rollback asked to accept a loss

**How it showed.** An upgrade was taken to step 2 and rolled back. etcd's members and the other coordinator were restarted in turn. In the next upgrade, the upgraded coordinator gave `58000` and asked for `--accept-loss-after`.
An outside test of the keepers found it. No release had it.

**Cause.** The key `watch` (`catalog/src/watch.rs`) outlived the rollback. It had then missed an election, and named a session that had ended, as after [a lost commit of 0.1.0](o11_commit_of_the_release_is_lost_in_an_upgrade.md).

**Fix.** The watch names the upgraded coordinators too. A coordinator that starts deletes it if an earlier build has since run in the place of each. That shows in their sessions or, if its own has expired,
in the snapshot that 0.1.0 leaves in its folder. `FINISH UPGRADE` deletes it too.

**What failed.** All on paper. If a coordinator deleted the key as it stops, or kept it in its session, a commit of 0.1.0 while that coordinator is down could be lost in silence.
If any running coordinator of 0.1.0 could vouch for etcd, so could one that started on the restored disks.

**Test.** `tests/faults/test_upgrade_after_a_rollback.py`. The simulation has no earlier build.

**Cost.** One read of etcd at a coordinator's start.
