# An embedded catalog's first start after 0.2.0 waited for a dead worker

**How it showed.** With one of three workers down, the coordinator was upgraded in place, and gave `58000`. An outside test of the keepers found it. No release had it.

**Cause.** A ballot of 0.2.0 names no home, so the start passed for [a takeover](j3_deposed_copy_confirms_again.md), which needs every keeper.

**Fix.** The store still has the session of the last run. If that run served at this address, the store's last ballot is its own, and counts as this home's (`Site::find_predecessor`).

**What failed.** On paper, leaving the rule out until `FINISH UPGRADE`. Two copies could then confirm two histories for as long as the upgrade lasts.

**Test.** `an_upgrade_in_place_is_no_takeover` in the simulation, and `tests/faults/test_keepers_beside_0_2.py`.

**Cost.** None. If that first start is stopped before it has reached most keepers, the next still needs them all.
