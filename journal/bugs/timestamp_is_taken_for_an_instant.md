# A `timestamp` and a `timestamptz` of the same digits were taken for one constant

**Who found it.** A reproduction from outside, after reading the guards against it and looking for a comparison that had none.

**How it showed.** Of two subqueries or sums that differed only so, the second got the first's value, and a `DELETE` removed the wrong rows.
`f(a) = f(b)` and `p(a) OR p(b)` were simplified as if the two were one.

**Cause.** DataFusion holds two constant timestamps equal whatever their zones. Five places guarded against that, each in its own way, and all other comparisons of expressions did not.

**Fix.** A constant instant gets empty metadata, which equality sees and nothing else shows (`sql/src/rules/instants.rs`). Plans are marked before they are shaped
or optimised, and the rule that simplifies folds and marks constants before it compares any. The guards of shapes, folds, common subexpressions and the binder's calls are gone.

**Other ways.**

| Way | Why not |
|---|---|
| A patched DataFusion | Two lines, but a fork to keep |
| One function for all comparisons | It cannot reach those inside DataFusion's rules |
| A mark on every instant | Rules make the constants of comparisons freely, and one of DataFusion's finds `x = a AND x = b` false if `a` and `b` differ in any way. So those have no mark, and need none |

The planner keeps two guards, for the typed NULLs that it makes itself.

**Test.** `tests/slt/twin_constants.slt`.

**Cost.** Two more walks of each expression as it is simplified, which were not timed.
