# IN, ANY, ALL and VALUES drew more than once

**How it showed.** `1 IN (SELECT k FROM two ORDER BY random() LIMIT 1)` over 1 and NULL was false in a quarter of runs. `(VALUES (random()))` beside a correlated
subquery lost every row, as did a correlated WITH query that was read twice.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Spelling out NULLs copied the subquery and the left side. Every VALUES counted as repeatable, a correlated WITH query was never shared, and a
correlated FULL JOIN read both sides twice.

**Fix.** A subquery that may differ is shared, or else read once by an aggregate. Each volatile call is a numbered `Draw`, and all its copies in an operator are one
column. That also mends a boolean `CASE`, comparisons of rows and `ALL` over an array. Volatile VALUES are not repeatable. The uses of a correlated WITH query, and the
two readings of a FULL JOIN's side, share one tree.

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** `random() > ALL (subquery)` compares every pair. A correlated FULL JOIN on a volatile condition is refused with `0A000`.
So is a draw that is needed twice where it cannot be a column, as `random() > ALL (ARRAY[...])` in an outer join's `ON` or a recursive query.
