# `g.*` of a function of plain values was a row

**How it showed.** `jsonb_agg(g.*)` gave objects, and `count(g.*)` counted NULLs.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** `g` and `g.*` were resolved in two places, and only one knew such functions.

**Fix.** Both call `Named::value`.

**Test.** `tests/slt/single_values.slt`.

**Cost.** None.
