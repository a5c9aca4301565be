# `coalesce` rounded a text to the decimal beside it

**How it showed.** `coalesce($1, price)` gave 10.00 for a string `'9.999'`. PostgreSQL refuses it.

**Who found it.** A tester of the clients.

**Cause.** [The first fix](text_is_rounded_beside_a_decimal.md) was for comparisons alone. Elsewhere DataFusion still cast the text to the decimal's type.

**Fix.** Wherever values get a common type, a text and a decimal become plain numerics. The results of a `CASE` are refused with `42804`, as they were.

**Test.** `test_a_text_is_not_rounded_to_the_decimal_that_it_stands_in_for` in `tests/sql/test_numerics.py`.

**Cost.** Such a result is a plain `NUMERIC`, which is slower and shows no zeros at its end. A quoted constant, or a parameter whose type is left open, is not affected.
