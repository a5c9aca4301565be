# `trim(LEADING text, characters)` trimmed both ends

**How it showed.** `trim(LEADING '00100', '0')` was `1`.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** The parser drops the side when it meets the comma.

**Fix.** The tokens become `ltrim` or `rtrim` first.

**Test.** `tests/slt/single_values.slt`.

**Cost.** None.
