# A text was rounded to the scale of the decimal beside it

**How it showed.** 10.00 equalled a text column, a subquery or an item of a `text[]` that had `'9.999'`. PostgreSQL refuses the comparison.

**Who found it.** A tester of the clients.

**Cause.** DataFusion casts the text to the decimal's type. Only a bare constant or parameter kept its digits.

**Fix.** They are compared as plain numerics.

**Test.** `test_a_text_is_not_rounded_to_the_decimal_that_it_is_compared_with` in `tests/sql/test_numerics.py`.

**Cost.** Such a comparison is slower.

[`coalesce`](text_is_rounded_in_a_choice.md) came later.
