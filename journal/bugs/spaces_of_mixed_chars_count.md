# A constant that had become a `CHAR` kept its spaces in a group and as text

**How it showed.** `GROUP BY coalesce(code, 'OSL  ')` made two groups of one value. So did `PARTITION BY`, `DISTINCT ON` and `count(DISTINCT ...)`, and `ORDER BY` parted ties.
`lag(code, 1, 'zz ') || '|'` kept the space, as did `length`, a cast and an `INSERT` into a `TEXT`.

**How it was found.** By checking what [earlier fixes](array_append_loses_padding.md) had left. A generated comparison with PostgreSQL showed the relatives.

**Cause.** A `CHAR` is kept without its spaces, but a constant or a text that was mixed with one had its own, and lost them only in a comparison or `DISTINCT`.

**Fix.** Such a value is known as one that may have spaces (`typing/lengths.rs`). It keeps them while it is passed on or shown, and loses them in every other use (`typing/padding.rs`).

**Test.** `tests/slt/distributed/mixed_chars.slt`, and `tests/sql/test_differences.py`.

**Cost.** One trim for each such use, and none for `coalesce(code, 'none')`. A materialized view with such a key builds its rollups again once, and shows the key without its spaces.

**What is left.** `array_agg(DISTINCT ...)` and `mode` still tell the two apart: trimming their values would lose the spaces that they show now. See `test_mixed_lengths_after_rare_operators`.
