# `CHAR`s of mixed lengths lost their padding in a group or a subquery

**How it showed.** `SELECT coalesce(code, 'none') ... GROUP BY 1` gave `OSL` for `OSL  `. So did `DISTINCT`, `UNION`, `greatest`, a view and a subquery.

**Cause.** A `CHAR` is kept without its spaces, and only the place where lengths are mixed knows each value's own.

**Fix.** From there the padded value goes up in a column of its own (`typing/shown_chars.rs`). A group shows the greatest of its rows'.

**Test.** `tests/slt/distributed/mixed_chars.slt`.

**Cost.** One more column, and one more aggregate, for such an output. A materialized view may then no longer answer the query.

**What is left.** [More operators](mixed_chars_after_more_operators.md) came later. The column does not pass `array_agg(DISTINCT ...)`, most functions of arrays, `VALUES`, recursion, a submitted fragment's output,
a choice that is volatile or whose subquery has a `LIMIT`, or a `WITH` query or view that is evaluated once for several uses.
A table that is made from such values has a `TEXT`. `test_padding_of_mixed_lengths_in_a_table`, in `tests/sql/test_differences.py`, is expected to fail.

**What was tried for tables.** Keeping the padded values in a `VARCHAR` shows them rightly, but `z = 'OSL'`, `length` and joins then go wrong, which is worse. A `CHAR(n)` would refuse longer values.
A column needs the modifier of a [`CHAR` that may have spaces](spaces_of_mixed_chars_count.md). Released builds would read that as a length of four billion, so it takes a new feature version, and keys that hash without the spaces.
A materialized view would need the padded copy in its rollups (`test_padding_of_mixed_lengths_in_a_materialized_view`). Neither was built.
