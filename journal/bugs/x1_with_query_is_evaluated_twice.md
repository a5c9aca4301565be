# A WITH query with GROUP BY was evaluated once for each use

**How it showed.** `WITH w AS (... sum(price) ...) ... WHERE s = (SELECT max(s) FROM w)` found no row in 12 runs of 20, unless every use had an
alias. Conversely, two WITH queries of one name and text shared one `random()`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Uses were recognised by equal plans. A use without an alias had other functional dependencies than one with, and nothing told namesakes
apart.

**Fix.** Since [a2](a2_with_query_inside_a_view.md) a WITH query has a made-up name, so every use is under an alias and all are bound alike. That
name is now numbered through the whole statement, and not by its depth.

**Test.** `tests/sql/test_evaluated_once.py`, for both.

**Cost.** None. A correlated WITH query was still copied, which was [x5](x5_subquery_is_drawn_twice.md).
