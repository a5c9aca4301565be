# `day IN ('2024-05-01 09:00', (SELECT min(at) ...))` dropped the literal's time

**Who found it.** A comparison with PostgreSQL from outside, after reading the binder's rule.

**How it showed.** The list passed, and a `DELETE` removed, the rows of that day. `n IN ('1.5', (SELECT 2.0))` failed with `22P02`.

**Cause.** PostgreSQL gives one type to the value and to all items that read no column of their own query. The binder left out every item with a subquery,
an outer query's column, an aggregate or a window.

**Fix.** It looks for the query's own columns in the bound item. The other computed items get the common type, and stay comparisons of their own, so plans keep their form.

**Test.** `tests/slt/list_types.slt`.

**Cost.** None. A view that was made before keeps the meaning that it was stored with.
