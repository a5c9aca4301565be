# The simplifier combined two tests of one value wrongly

**How it showed.** `$1 = ANY (ARRAY[a, b]) AND $1 <> ALL (ARRAY[c, d])` lost its second test, and a `DELETE` removed too much (y10). `f = 0 AND f <> '-0'` kept
the zeros (y7). `x <> ALL (ARRAY[(SELECT ...)])` held where the subquery was NULL (y11). An outside reading of the optimiser found them.

**Cause.** DataFusion intersects lists as sets of distinct constants, and makes `IN` of a list of one subquery. The guard looked for pairs of lists before
the simplifier ran, but the simplifier's own steps bring lists together.

**Fix.** Every test stands behind a screen while the simplifier runs, so it never combines two by their contents (`crates/sql/src/rules/simplify.rs`).
Berth itself makes a list of `x = 1 OR x = 2 ...`, and a comparison of a list of one.

**What failed.** An alias as the screen, as the old guard had it: the step that factors out common terms looks through aliases. A cast to `boolean` holds.

**Elsewhere.** Reading the simplifier's other steps showed that it takes `x # x` for 0 even if `x` is NULL. Those operands are screened too.

**Test.** `tests/slt/simplified_conditions.slt`.

**Cost.** The simplifier no longer makes `x = 1` of `x >= 1 AND x <= 1`, and may go over an expression three times.
