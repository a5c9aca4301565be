# DISTINCT ON ignored the order of its subquery

**How it showed.** `DISTINCT ON` over a sorted subquery took any row, and `DISTINCT ON (1)` of a subquery kept one row in all. `gen_random_uuid()` beside `unnest`
was drawn once for all items. The rest is [x6](x6_one_draw_for_many_rows.md).
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The sort was dropped as unseen, the position stayed a constant, and the binder computes all other outputs below the `unnest`.

**Fix.** `DISTINCT ON` becomes a window before sorts are dropped. The position becomes the output's name, and a key that may differ is computed once, also
for its output. Volatile outputs move above the `unnest`.

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** The subquery's sort is now carried out.
