# DataFusion's ROLLUP gave the set's id for the sum

**How it showed.** A Substrait plan of DataFusion 56 gave 0, 0 and 1 for 30, 40 and 70.
An outside test of clients and plans found it at c10d57bf.

**Cause.** Version 55 has the id after the keys. Version 56 has it last, and an emit moves it, so it was moved twice.

**Fix.** The emit tells the two apart. In both, the id is DataFusion's bits, as its optimised plans of `grouping` show. `grouping` itself is computed from the id.

**Test.** `plans/test_substrait_values.py`.

**Cost.** None.
