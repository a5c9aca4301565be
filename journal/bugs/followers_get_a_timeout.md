# Identical queries in the queue got 57014, and not the busy error

**How it showed.** Six identical queries with a timeout of 6 s waited for a full resource group. The first got `53000`, and the others `57014`. An outside check of clients' records found it. 0.2.0 has it too.

**Cause.** A follower waited for its leader with no bound but its timeout. If it came to lead, admission counted nine tenths of the timeout from that moment.

**Fix.** The nine tenths count from the query's start, and bind a follower too while its leader is queued. That also covers a query that was slow to plan, or is queued a second time.

**Test.** `test_so_is_one_that_has_waited_for_an_identical_query` in `test_resource_group_limits.py`.

**Cost.** None.
