# A dropped operand took its aggregate along

**How it showed.** `SELECT pg_typeof(sum(a)) FROM t` gave a row for each row of `t`. So did a field of a row, and a subscript of the wrong depth.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** The operand was gone before the binder looked for aggregates and sets.

**Fix.** Those stay in the bound tree, as further arguments of an internal call. A view prints it as a field of a row or an item of an array, which needs no new format. A `CASE` would not do, since it may hold no set.

**A wrong guess.** At first a field of a row kept the sets of the other fields too. An outside test of the fix showed that PostgreSQL drops those.

**Test.** `tests/slt/single_values.slt`.

**Cost.** None.
