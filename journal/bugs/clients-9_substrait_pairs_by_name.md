# Substrait's set operations paired columns by name

**How it showed.** `INTERSECT` and `EXCEPT` compared other columns if a join had given two of one name.
An outside test of clients and plans found it at c10d57bf.

**Cause.** DataFusion's consumer finds columns by their names, before the optimiser has made those unique.

**Fix.** Each relation gives its columns new names. Emits, projections, windows, joins and aggregates are built here, by position.

**Test.** `plans/test_substrait_values.py`.

**Cost.** None.

**What failed.** Renaming around DataFusion's own emits and joins left `42703` in 2% of random plans: for a column that is emitted twice, and for an equality within one side of a join.
