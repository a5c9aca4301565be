# A long `(a, b) IN (...)` ignored the session's zone

**How it showed.** From some 500 rows on, times were read in UTC and `'2.254'` was rounded to its column's scale. A `DELETE` by
keys removed the wrong rows.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A long list stays one of structs, and Arrow cast those whole.

**Fix.** `typing/rows.rs` types each field as `a IN (...)` would be, so the structs have one type before DataFusion sees them.
That also mends intervals and -0. Columns that are stored as text, and rows that start with a sign or a typed literal, are no
longer refused.

**Test.** `test_a_list_of_rows_means_the_same_at_any_length` in `tests/sql/test_long_lists.py`.

**Cost.** None that was measured.
