# `SET (a, b) = (SELECT ...)` ran its subquery once for each column

**How it showed.** With `LIMIT`, `DISTINCT ON`, a window or `random()` it was `0A000`. With a sum of floats or a `string_agg`, the columns could come from different evaluations. A subquery with too many columns was not refused.

**Cause.** Each column got a copy of it, and a list of clauses guessed whether copies could differ.

**Fix.** It is joined to the chosen rows once, as a `LATERAL` subquery that gives its count and its first row (`resolve/change/assign.rs`). The list is gone.

**Test.** `tests/slt/row_subqueries.slt`, and `defaults.slt`, which expected the refusal.

**Cost.** None.
