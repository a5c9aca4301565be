# A quoted array was refused in `VALUES`, `ARRAY[...]` and `IS DISTINCT FROM`

**How it showed.** `VALUES (ARRAY['a']), ('{b}')` was an error.

**Cause.** The binder checks the types of these forms before the analyser has typed the constant, and asks no planner about them.

**Fix.** They are written with operators that no statement can spell, which type the constant as they are bound (`typing/array_operators.rs`).

**Test.** `tests/slt/quoted_arrays.slt`.

**Cost.** None.
