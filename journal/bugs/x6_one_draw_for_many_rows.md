# Rows with equal arguments shared one draw

**How it showed.** `(SELECT van FROM vans WHERE depot = j.depot ORDER BY random() LIMIT 1)` gave 1,000 jobs 2 vans.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A correlated subquery is evaluated for each distinct value of its arguments.

**Fix.** A volatile subquery has one more argument, a random identifier of the outer row, and each of its draws is made to depend on that (`import/once.rs`).

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** Such a subquery does its work for each row, and the outer rows go through one more exchange.
