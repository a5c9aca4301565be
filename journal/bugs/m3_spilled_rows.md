# Spilled rows took gigabytes

**How it showed.** `count(DISTINCT (name, id))` spilled 2.5 GiB for 32 MB of text.
An outside test of limits found it at c10d57bf.

**Cause.** A block of rows was written with all the text of its batch.

**Fix.** That of [m6](m6_text_inside_arrays_and_rows.md).

**Test.** `test_nested_values_in_memory.py`, which runs each operator over each nested type on small nodes.

**Cost.** As there.
