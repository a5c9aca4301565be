# `CHAR`s of mixed lengths lost their padding in `min`, a window or a subquery

**How it showed.** `min(coalesce(code, 'none'))` gave `OSL` for `OSL  `. So did `max`, `array_agg`, `lag`, `unnest`, `INTERSECT`, `EXCEPT` and a scalar subquery.

**Who found it.** The developer of the [first fix](mixed_chars_lose_their_padding.md), which lists what is left.

**Cause.** The column with the padded value stopped at those operators. `lag` with a default was not known to give a `CHAR` at all.

**Fix.** It passes them. A call that picks among rows gets a twin that picks among the padded values, and for `min` and `max` those are behind a key without their spaces.

**Test.** `tests/slt/distributed/mixed_chars.slt`, and `test_padding_of_mixed_lengths` in `tests/sql/test_differences.py`.

**Cost.** One more call for such an output. `INTERSECT` and `EXCEPT` number their rows, as with `ALL`.
