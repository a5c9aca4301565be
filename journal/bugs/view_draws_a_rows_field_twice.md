# A view drew `random()` twice in a comparison of rows

**How it showed.** `(floor(random() * 2), 1) >= (0, 0)` was false for a quarter of a view's rows. An outside comparison with PostgreSQL found it.

**Cause.** The comparison is bound with two copies of each field. The view's text lost the mark that made them one draw.

**Fix.** It is printed as a comparison of rows again. A view that is stored already must be made anew.

**Test.** `tests/slt/rare_cases.slt`.

**Cost.** None.
