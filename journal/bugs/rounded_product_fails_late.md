# A rounded product failed a large result

**How it showed.** `round(e * e * 100, 2)` got `22003` after the first rows of a large result, where one `e` was a quotient's rounding error. The build before had answered.

**Who found it.** A tester of [the fix to tiny products](products_under_the_last_place.md), which caused it.

**Cause.** Only a product directly inside `round` could be zero. Any other asked for a second run, which is too late once rows are sent.

**Fix.** The executor follows constant factors and divisors down from the `round`, and counts the places that they make matter.

**Test.** `test_a_tiny_product_beside_a_constant_needs_no_second_run` in `tests/sql/test_numerics.py`.

**Cost.** None.

**What is left.** The tester found more errors that the earlier fix had put in the place of a zero. They stay, since that zero can be a wrong answer. Beside a factor that is no constant, or where two outputs share it, such a product still needs
the second run. A materialized view that sums one is not built, and its queries read the table (`test_a_view_of_squared_quotients_is_built`). A product under 1e-38 cannot be shown or stored: `test_a_plain_numeric_decays_for_ever`. Both tests are expected to fail.
