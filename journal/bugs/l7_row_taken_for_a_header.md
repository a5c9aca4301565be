# A later file's first row was taken for a header

**How it showed.** `read_csv` lost that row if one of its values was a column's name.
An outside test of the lake found it at c10d57bf.

**Cause.** One shared name was enough.

**Fix.** Most of its fields must be known names, or it has all of those, or a known name stands above numbers or dates.

**Test.** `tests/test_lake_refusals.py`.

**Cost.** Files of only text that share few names need `header => true`.
