# One kill failed a large result with sums of floats over a series

**How it showed.** A cursor over `... FROM notes, generate_series(1, 2) GROUP BY 1` with a sum of floats got `58000` when a worker died. It was left open by [an earlier fix](sum_sorts_a_partly_sent_delivery.md), whose developer found it.

**Cause.** Groups are known by their exact columns only if their input is the same in every run, and the planner did not vouch for a table function. But its arguments are constants by then.

**Fix.** `planner/src/tree/inexact.rs` takes a table function for repeatable.

**Test.** `faults/test_results.py`, where it was expected to fail.

**Cost.** None.

**Left.** Ties, and sums that a subquery makes. A tester of the core found that grouping sets fail likewise. There the shown keys do not tell a total from a group whose key is NULL, so a second making could leave out the wrong one of the two.
That needs the set's number as a hidden column of the result.
