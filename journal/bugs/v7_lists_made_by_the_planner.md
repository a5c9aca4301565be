# Lists that the planner made told -0 from 0

**How it showed.** `f = 0 OR f = 1 OR f = 2 OR f = 3` missed -0, as did a join with a side that had `f = 0 OR f = 1`. A date `IN`
a subquery of timestamps failed on `9999-12-31`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Zeros are merged by the analyser, and these IN lists are made later. DataFusion compares a date with a timestamp in
nanoseconds.

**Fix.** A list that has one zero gets the other, after each simplification and where a join carries it across. The date is cast
to the timestamp's type first, as it
is in `CASE x WHEN` and in `ARRAY[...]`.

**Test.** `tests/slt/conditions.slt`.

**Cost.** None.
