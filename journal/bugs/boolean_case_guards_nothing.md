# A boolean `CASE` did not guard its arms

**How it showed.** `WHERE CASE WHEN x > 0 THEN y / x > 1.5 ELSE false END`, from PostgreSQL's manual, got a division by zero.
A tester of the clients found it.

**Cause.** DataFusion's simplifier writes such a `CASE` with `AND` and `OR`, whose sides are computed for all rows. It does the same to a
boolean `coalesce`, to a `CASE` of constants that is compared with one, and to the guard of an aggregate's `FILTER`.

**Fix.** Before each run of the simplifier, one with a later part that could fail becomes `CASE true WHEN ...`, which it leaves whole.

**What failed.** The first attempt broke `CASE WHEN x > 0 THEN y / x IN (SELECT ...) ELSE false END`, which works as an `AND`: a subquery is
joined to all rows that its `CASE` is given. So a `CASE` with such an arm is left as it was. That is a known issue, with `test_a_subquery_in_an_arm`.

**Test.** `tests/slt/guarded_arms.slt`.

**Cost.** The conditions inside such a `CASE` no longer skip files or become the keys of a join.
