# Appending to a NULL array brought its items back

**How it showed.** `array_append(nullif(tags, '{none}'), 'new')` was `{none,new}`.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** Arrow's `nullif` only sets the NULL bit, and DataFusion copies the items under it.

**Fix.** `nullif` empties the arrays that it makes NULL, which serves every kernel. Appending and prepending also empty them, whoever made them.

**Test.** `tests/slt/single_values.slt`.

**Cost.** A copy of the items, in batches that have a NULL array.
