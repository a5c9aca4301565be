# A constant key took the place of a grouping set's number

**How it showed.** A Substrait rollup by the constant 1 gave NULL as the number of set 1.
An outside test of clients and plans found it at c10d57bf.

**Cause.** DataFusion's builder replaces any expression that equals a key by that key's column.

**Fix.** Keys get names of their own, and the projection is made without the builder.

**Test.** `plans/test_substrait_values.py`.

**Cost.** None.
