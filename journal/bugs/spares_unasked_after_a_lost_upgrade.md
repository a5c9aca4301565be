# Workers' spares were not asked for if etcd had lost `FINISH UPGRADE`

**How it showed.** A member was down across `FINISH UPGRADE`, and then the other two and the coordinators lost their disks. One table gave `58000` and another was gone, though every worker had a spare.
A tester of [the spares](spares_on_workers.md) found it.

**Cause.** Whether to ask went by the feature version of what etcd had left.

**Fix.** Workers are always asked. One whose build declines the call has answered that it has none (`controller/src/keepers.rs`).

**Test.** `test_workers_bring_back_their_spares_though_etcd_has_lost_the_end_of_the_upgrade` in `faults/test_upgrade.py`, which needs a build of fcc8f3c.

**Cost.** Before the upgrade is finished too, an override now waits for the workers.

**What failed.** Nothing.
