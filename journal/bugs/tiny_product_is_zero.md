# A tiny product was 0

**How it showed.** The square of 1e-12 in a `DECIMAL(38,18)` was 0.

**Cause.** A product is rounded to its type's last place. Only a quotient was checked for having become zero.

**Fix.** A product of decimals is checked too, and the statement is then [run again](decimals_run_out_of_digits.md) with plain numerics.

**Test.** `test_a_tiny_product_is_not_zero` in `tests/sql/test_numerics.py`.

**Cost.** Such a product gets `22003` if it comes after the first rows of a large result.

**What failed.** Checking every product. `sum((x - e) * (x - e))` then got `22003` when `e` was a quotient that equals `x` but for its rounding, and nothing in a value
tells such an error from a small number that was meant. So a product of two decimals of 16 places, or of plain numerics, could still become 0, until [their places in the query were followed](products_under_the_last_place.md).
