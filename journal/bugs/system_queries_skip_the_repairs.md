# Queries on system tables gave wrong rows for `USING`, `EXCEPT ALL` and `generate_series`

**How it showed.** A tester of the clients compared two tables' columns by `FULL JOIN ... USING` over `information_schema.columns`, and got NULL for
the names that only the right side had. `EXCEPT ALL` and `INTERSECT ALL` ignored counts, `generate_series` in a select list gave an array, `DISTINCT ON` could ignore
its subquery's order, and a `CHAR` had no padding. So it was in a query on no table that had a word such as `version`, even as an alias.
Its developer, while mending that, found that `ORDER BY (1)` did not sort, and that two subqueries over different series gave one value.

**Cause.** These queries went straight to DataFusion's binder and optimiser. And a word alone sent a query without tables that way.

**Fix.** A query without tables goes there only if it calls one of the catalog's functions, or casts to one of its types. There, `pg_catalog/binding.rs` now takes it through
the dialect's repairs and rewrites that need no planner. Names are resolved if it has `USING`, `NATURAL` or `DISTINCT ON`.

**What failed.** With `DISTINCT ON` as a window, a subquery in its list became a join above the sort, and the order was lost. That form is refused there, as is `count(t.*)` with an outer join.

**Test.** `tests/slt/system_queries.slt`.

**Cost.** A query such as `SELECT 1 AS version` now waits for admission, as `SELECT 1` does.
