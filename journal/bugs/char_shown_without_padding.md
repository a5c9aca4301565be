# A `CHAR(n)` was shown without its padding, and missed a padded `VARCHAR`

**How it showed.** `'OSL'::char(5)` came as three characters, also in an array. It did not equal `'OSL  '` in a `VARCHAR` column without a length, and `EXCEPT` and `UNION` told the two apart.

**Cause.** A `CHAR` is kept without its spaces, and nothing put them back in a result. A `VARCHAR` without a length was a `TEXT`.

**Fix.** `bind_result` pads a result's `char`s and those of `RETURNING`, after any sort or limit. Rows that go to a table, a view or another fragment stay as they are kept.
`typing/padding.rs` also follows a `char` through `CASE`, windows, arrays and set operations. A `VARCHAR` has the modifier `ANY_VARCHAR`, a length that no text has.

**Test.** `tests/slt/chars.slt`, and `tests/sql/test_declared_types.py`, which expected the short value.

**Cost.** No new format: builds of feature version 4 read that length as none, since it gives the `typmod` -1. Before version 4 the column is still a `TEXT`. `pg_attribute` now calls it
`character varying`. A result with an array of `char`s needs workers of this build.

**What is left.** [Mixed lengths](mixed_chars_lose_their_padding.md) came later. Earlier builds did not store that a column was declared `VARCHAR`: `ALTER ... TYPE VARCHAR` says so, and reads no rows.
