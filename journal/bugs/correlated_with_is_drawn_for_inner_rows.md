# A correlated WITH query was drawn for each row of a subquery that read it

**How it showed.** `(WITH w AS (SELECT ... WHERE depot = o.depot ORDER BY random() LIMIT 1) SELECT count(DISTINCT (SELECT w.id + i.id * 0 FROM w)) FROM n i)` gave more than 1.

**Cause.** A volatile WITH query with one use was set apart only if it was uncorrelated. Otherwise it was part of the subquery that read it, and drawn with that.

**Fix.** It becomes a `CorrelatedWith`, as one with two uses does (`rewrite/shared.rs`).

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** Filters do not enter it.
