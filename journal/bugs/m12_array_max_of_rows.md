# array_max of rows was not bounded

**How it showed.** Three nested calls over 50,000 rows took 2.5 GiB.
An outside test of limits found it at c10d57bf.

**Cause.** Each call made its result from a scalar for each row.

**Fix.** That of [m6](m6_text_inside_arrays_and_rows.md).

**Test.** `test_nested_values_in_memory.py`, which runs each operator over each nested type on small nodes.

**Cost.** As there.
