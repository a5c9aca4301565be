# A view with `ASOF JOIN` gave other rows on 0.1.0

**How it showed.** Made on an upgraded coordinator, it gave a sum of 600 there and 1,100 on the other.
An outside test of upgrades found it at c10d57bf.

**Cause.** Until `FINISH UPGRADE` a view is stored as written, and 0.1.0 takes `ASOF` for an alias.

**Fix.** Such a view gets `0A000` until then, as other new features do.

**What is left.** Other new SQL is still stored, and gets an error on 0.1.0. A view of 0.1.0 with the alias `asof` just before `JOIN` keeps
its alias, unless it is also a sound `ASOF JOIN`: it never names the alias, and has exactly one inequality. 0.2.0 stores the very same bytes for a real one before its upgrade is finished, so nothing can tell them apart.

**Test.** `test_no_view_is_stored_that_the_release_before_would_misread` in `tests/faults/test_upgrade.py`. For other new SQL,
`test_a_new_view_is_refused_or_read_by_both_builds` in `tests/faults/test_open_upgrade.py` is expected to fail.

**Cost.** None after the upgrade.
