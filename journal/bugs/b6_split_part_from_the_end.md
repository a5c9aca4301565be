# `split_part` from the end cut elsewhere

**How it showed.** `split_part('a---b', '--', -1)` was `b`, and not `-b`.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** DataFusion searches backwards for a negative position.

**Fix.** Such a position is first counted from the left.

**Test.** `tests/slt/single_values.slt`.

**Cost.** One more search of the text, for negative positions only.
