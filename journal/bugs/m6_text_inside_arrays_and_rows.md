# Text inside arrays and rows took a node past its memory

**How it showed.** `first_value` of a `text[]` over 10,000 rows took a worker of 320 MiB past 2.5 GiB.
An outside test of limits found it at c10d57bf.

**Cause.** Texts and numerics are views into shared buffers. A scalar of an array has its column's whole list of buffers, and a column of n scalars has it n times, so the lists multiplied. Four copies of the compaction each knew only some types, and no count had a long numeric's digits.

**Fix.** `types/src/shared_text.rs` compacts and lists the text at any depth. Operators, exchanges, spills, windows, accumulators and every bounded call use it. A nested column lists at most 16 buffers when DataFusion gets it.

**Test.** `test_nested_values_in_memory.py`, which runs each operator over each nested type on small nodes. Unit tests cover every nesting of two levels.

**Cost.** Sparse nested text is copied when it is kept. Long numerics count in full, and so spill sooner. No format changes.

**What failed.** `count(DISTINCT row)` then still got `53200`: DataFusion counts a whole batch for each row that it keeps. Arrays and rows now use Berth's own sets.
