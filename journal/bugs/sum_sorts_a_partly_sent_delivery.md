# One kill still failed a result that a sum of floats sorts

**How it showed.** With default settings, a cursor over 600,000 groups `ORDER BY sum(f)` had given ten rows when a worker was restarted. Four runs of eight got `58000`, and no sums tied.

**Cause.** Within a delivery that is partly sent, [the first fix](sorted_result_dies_with_its_sample.md) wanted whole rows to come again to the bit. But the first delivery of such a result is always too large to hold back.
Its tests had small waves, and rows that shrink to almost nothing.

**Fix.** The coordinator knows the order (`Graph::sorted_by`). It leaves out the groups that were sent by their exact columns, and compares the first new row of each page with the last that went out.
Before a further key a float is sorted as `x + 0`, which counts as showing `x`.

**Test.** `faults/test_results.py`, which also has sums that come out far apart. The eight runs now all end well.

**Cost.** One row's keys are encoded for each page.

**Left.** `58000`, and never a wrong row, where a group that is yet to be sent comes out ahead of one that was, as among sums that tie but for their last digits; where the result shows a sum and is sorted by
another that it does not show; and where the groups are made from a table function's rows.

**What else was tried.** 12 aggregates and 6 texts with long common starts were sorted both ways, with ties, NULLs, `LIMIT` and `OFFSET`, under one or two restarts: no row was missing, repeated or out of order.
750 MB of keys that share 300 characters were sorted and ranked by workers with 256 MiB, which kept to their limits.
