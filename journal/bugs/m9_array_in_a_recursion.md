# A recursion that carried an array grew with each round

**How it showed.** 25 rounds of 30,000 rows took 1.3 GiB.
An outside test of limits found it at c10d57bf.

**Cause.** Each round's join multiplied the arrays' lists of buffers.

**Fix.** That of [m6](m6_text_inside_arrays_and_rows.md).

**Test.** `test_nested_values_in_memory.py`, which runs each operator over each nested type on small nodes.

**Cost.** As there.
