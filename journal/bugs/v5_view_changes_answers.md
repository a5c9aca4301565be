# A view changed the answer of a query that did not name it

**How it showed.** Queries failed for rows that their join dropped, as with `sum(a / b) FILTER (WHERE a > 0)`. An average with 20
places had zeros after 16. `f::text = '-0'` found nothing.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** `may_fail` listed what can fail, and trusted every `CASE` and `nullif`. An average was divided at the scale of the
value under its cast. Grouping merges -0 with 0.

**Fix.** `planner/src/views/hazards.rs` lists what cannot fail, and takes a division for safe only if its divisor is tested
against 0. The sum is cast to the average's scale first. A float key is used only under operations that give equal results for
both zeros.

**Test.** `tests/test_views_harm_nobody.py`: the last two tests.

**Cost.** A query with a join does not use a measure or key with a function that is not listed, and a view with a join keeps that
function's columns as keys.
