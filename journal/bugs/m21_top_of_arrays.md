# A top N of arrays failed, and so did a neighbour's sums

**How it showed.** Both got `53200` on a worker of 150 MiB.
An outside test of limits found it at c10d57bf.

**Cause.** A few kept arrays kept all the text that was read. The overgrown worker then failed every driver that had read much.

**Fix.** That of [m6](m6_text_inside_arrays_and_rows.md). A query that has reserved under 1 MiB is no longer blamed.

**Test.** `test_nested_values_in_memory.py`, which runs each operator over each nested type on small nodes.

**Cost.** A query whose growth is all uncounted is not stopped by that test.
