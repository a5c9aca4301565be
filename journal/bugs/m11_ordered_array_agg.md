# An ordered array_agg of rows took gigabytes

**How it showed.** 100,000 groups of three rows took a worker past 2.5 GiB.
An outside test of limits found it at c10d57bf.

**Cause.** Each state listed all buffers once for each row, and the merge did so again.

**Fix.** That of [m6](m6_text_inside_arrays_and_rows.md).

**Test.** `test_nested_values_in_memory.py`, which runs each operator over each nested type on small nodes.

**Cost.** As there.
