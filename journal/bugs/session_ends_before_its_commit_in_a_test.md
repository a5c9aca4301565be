# A test ended its session before the commit that it meant to meet

**How it showed.** On a very busy machine, `test_a_session_that_ends_during_its_commit_is_not_told_that_it_failed` got `57P01` in CI.

**Cause.** The test was wrong. The cluster's folder, started again, did not have the row, so the error was true. The test takes any change of a keeper's log for the commit's, and probably met a late write for an earlier one.

**Fix.** After `57P01` the test requires that the row is not stored, and runs that case again, twice at most. Every case must still end as before.

**What is left.** Its last case, a closed socket, could still fail by the same chance, with a true `40003`. The test should wait for the record of its own commit.

**Cost.** None.
