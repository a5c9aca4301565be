# `lag` by a computed NULL was `lag` by 1

**How it showed.** `lead(a, $1 * 7)` with a NULL gave the next row, and `nth_value(a, 1 - 2)` counted from the end.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** The distance was checked only if it was a literal, and folded later.

**Fix.** Every window function's distance is folded before it is lowered.

**Test.** `tests/slt/single_values.slt`.

**Cost.** None.
