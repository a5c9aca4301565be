# `array_append` made a `TEXT[]` of an array of `CHAR`s

**How it showed.** `array_append(codes, 'x')`, `array_prepend` and `||` with an item showed no padding, and `'a ' = ANY(...)` of them found nothing.

**Who found it.** A developer, while checking what [an earlier fix](mixed_chars_lose_their_padding.md) had left.

**Cause.** A `CHAR` was not followed through these functions.

**Fix.** They choose among their arguments, as `array_cat` does.

**Test.** `tests/slt/distributed/mixed_chars.slt`.

**Cost.** None.

**What is left.** `array_replace` still shows no padding, nor does `$1 UNION SELECT code` with an untyped parameter. `lag(code, 1, 'zz ') || '|'` keeps the space.
Each has a test in `tests/sql/test_differences.py` that is expected to fail.
