# A materialized view answered by the old type of a column that an earlier build had retyped

**How it showed.** An earlier build [let a column become a `CHAR(n)`, or stop being one](length_changes_under_a_view.md), under a view. After the upgrade the view still gave other lengths and matches than its own query. A tester of operations saw it. A view over a column that had been an `INTERVAL` and was now text got `22007`.

**Cause.** A view is bound and compiled over its own copy of each table's definition.

**Fix.** That copy takes the types that the tables have now, as it already did in a restore (`View::with_present_types`). A rollup that would hold something else has another name, and so is built again.

**Test.** `a_view_follows_a_column_that_an_earlier_build_retyped_under_it` in `crates/planner/tests/plans/statements.rs`, and the view `counted` in `tests/compat/test_old_features.py`. The first case was run again by hand, across the two builds.

**Cost.** A view's definition is copied each time that it is bound.

**What failed.** An error was thought of first. It would also have failed the views over a `VARCHAR` that was only made longer, which were right.
