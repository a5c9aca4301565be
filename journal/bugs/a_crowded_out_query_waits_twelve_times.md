# A query that others kept out of memory waited its 20 s twelve times

**Found by** a tester's check of the promises about resource groups.

**How it showed.** It got `53000` after four minutes, or `57014` before that. All the while its worker began the work again and again.

**Cause.** The supervisor retried a busy attempt like any other. Its bound of 30 s did not apply, since failures 20 s apart each began a new streak.

**Fix.** An attempt that is busy after its 20 s ends the query, unless a hedge still runs. During those it does not work until there is room for as much as it was refused.

**Test.** `test_a_query_that_is_kept_out_is_refused_in_time`.

**Cost.** Another replica, which might have had room, is not tried.
