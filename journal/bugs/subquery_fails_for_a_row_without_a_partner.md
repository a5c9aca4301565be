# A subquery in an outer join's `ON` failed for a row that joins nothing

**How it showed.** `LEFT JOIN vans ON k = id AND EXISTS (... code::int ...)` got `22P02` for a parcel that no van matches. It was a known issue of 0.2.0.

**Cause.** The subquery is joined to its side before the join, and so runs for all that side's rows.

**Fix.** If it may fail, a mark join first notes which rows have a partner by the keys and the earlier conditions. The mark guards the subquery as an arm of a `CASE` would (`planner/src/import/partners.rs`).
PostgreSQL too tests all rows of the side whose unmatched rows are dropped, so that side gets no mark.

**What failed.** An outside test of the fix found two regressions. Two `IN`s with arithmetic planned until `54001`, since each guard copied the subqueries in the other's guards.
And a null-safe key after the subquery was missing from the mark, which then tested all pairs, and could divide by zero. A mark now takes only keys and conditions that cannot fail.
It also ran the earlier subqueries of a join that nothing read, and now reads the other side without them.

**What is left.** There is no mark for several subqueries that guard each other, or where the join's only keys are null-safe or a subquery's value. Nor is there one if the other side cannot be read twice (a `LIMIT`, a window, a volatile value) or has over 24 operators, for a volatile subquery, within another subquery, or in a submitted body.

Undoing the fix was weighed. Of 1,044 random outer joins that PostgreSQL and at least one build answered, it mends 72, and fails 3 that passed. None had wrong rows.
Those 3 count rows, and read nothing of their last join. Probably a mark makes their side large enough to be shared, and a shared tree computes even the subqueries that nothing reads. The old bug is the worse, so the fix stays.

**Test.** `tests/slt/distributed/rows_without_partners.slt`, under every override. One in `tests/sql/test_open_values.py` is expected to fail.

**Cost.** Such a join reads its other side twice: 0.05, 0.06 and 0.07 s for 0.04, 0.05 and 0.05 s, with two million rows on each side.
