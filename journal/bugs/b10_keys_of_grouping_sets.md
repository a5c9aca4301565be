# Grouping sets matched other expressions than PostgreSQL's

**How it showed.** Under `GROUPING SETS (a, a + 1)`, `(SELECT a + 1)` was NULL in the wrong set. So was `a + 0.5` under `(a, a::numeric)`.
An outside comparison with PostgreSQL found it.

**Cause.** The subquery was replaced by its value before keys were matched. And an implicit cast was not equal to the explicit one.

**Fix.** Under grouping sets the subquery stays one. Two casts to a type without a modifier are equal, however they were written.

**Test.** `tests/slt/colliding_names.slt`.

**Cost.** None.
