# A query of whole rows took gigabytes

**How it showed.** `SELECT t FROM t ORDER BY k` on 20 MB took a worker past 2 GiB.
An outside test of clients and plans found it at c10d57bf.

**Cause.** Each page of rows carried all the text that its views pointed into.

**Fix.** That of [m6](m6_text_inside_arrays_and_rows.md).

**Test.** `test_nested_values_in_memory.py`, which runs each operator over each nested type on small nodes.

**Cost.** As there.
