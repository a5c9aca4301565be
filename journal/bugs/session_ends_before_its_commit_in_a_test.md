# A test ended its session before the commit that it meant to meet

**How it showed.** On a very busy machine, `test_a_session_that_ends_during_its_commit_is_not_told_that_it_failed` got `57P01` in CI.

**Cause.** The test was wrong. The cluster's folder, started again, did not have the row, so the error was true. The test took any change of a keeper's log for the commit's, and probably met a late write for an earlier one.

**Fix.** The test waits until the catalog's file has the entry of its own commit, which it knows by the row's value. So `57P01` always fails it, as it does at fcc8f3c.
If another change takes the log first, the commit waits behind it. The test then lets that commit go, and holds a new one. It also waits until every thread of the paused keepers has stopped.

**What failed.** The first fix ran a case again after `57P01`. A closed socket could still fail by the same chance, with a true `40003`.

**Cost.** None.
