# `array_append` made a `TEXT[]` of an array of `CHAR`s

**How it showed.** `array_append(codes, 'x')`, `array_prepend` and `||` with an item showed no padding, and `'a ' = ANY(...)` of them found nothing.

**Who found it.** A developer, while checking what [an earlier fix](mixed_chars_lose_their_padding.md) had left.

**Cause.** A `CHAR` was not followed through these functions.

**Fix.** They choose among their arguments, as `array_cat` does.

**Test.** `tests/slt/distributed/mixed_chars.slt`.

**Cost.** None.

[`array_replace`](functions_mistake_a_char.md), [parameters](char_parameter_is_a_varchar.md) and [the default of `lag`](spaces_of_mixed_chars_count.md) came later.
