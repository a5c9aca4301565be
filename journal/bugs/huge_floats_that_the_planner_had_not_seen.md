# A sum overflowed in rows that its join drops, and went on doing so

**Found by** two reproductions from outside, after reading what a kept plan rests on.

**How it showed.** Floats near 1e308 were committed, and a sum over a join came within a second. It got 22003, and so did that text
from then on.

**Cause.** Floats are added up before a join only while their column's range is modest. A planner's process keeps statistics for a
second if few rows have come, so it planned by the old range, and the coordinator noted the new one beside that plan. Nor was the
range looked at again at the pin.

**Fix.** A planner gets a table's state anew whenever it differs in which floats are modest. At the pin, a plan that was made for other
floats is made again.

**Test.** `test_floats_that_are_few_among_many_rows_overflow_nothing_at_once`, in `tests/sql/test_rewrites.py`. No test holds a query
in the queue while such a row commits.

**Cost.** One more look at the float columns' ranges for each query.
