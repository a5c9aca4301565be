# A tiny product was 0 though a large factor followed

**How it showed.** `round(p * p * 1e30, 20)` was 0 for a plain 1e-20, and not 1e-10.

**Who found it.** The developer of [the rule for such products](products_under_the_last_place.md). It was a known issue.

**Cause.** If a product could be zero, so could each of its factors.

**Fix.** A run of products and quotients is one call. If a step becomes zero, the rest is computed as a double. That has every digit of a result under 1e-26, and a larger one gets `22003`.
A factor from elsewhere could be zero only beside constants of up to 100, [which was undone](weighted_squares_get_22003.md).

**Test.** `test_a_large_factor_makes_up_for_a_tiny_product` in `tests/sql/test_numerics.py`.

**What failed.** At first `sum(e * e), sum(e * e * e)` got `22003`, since the optimiser computed `e * e` apart.

**Cost.** So a query with plain numerics and three factors in a row shares no subexpressions. One function replaces the two that plans had, which no release knows.

**What is left.** A sum of nothing but such terms is still 0. A product just over 1e-38 has few digits, and a large factor does not bring the others back.
