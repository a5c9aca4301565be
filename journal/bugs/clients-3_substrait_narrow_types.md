# Substrait calls were computed in too narrow a type

**How it showed.** A date plus hours lost the hours, a decimal quotient its last digits, and `power(3, 39)` was off by 11.
An outside test of clients and plans found it at c10d57bf.

**Cause.** Only the result was cast to the `output_type`.

**Fix.** Arguments are widened first. Exact quotients, powers and roundings go through SQL's own numerics.

**Test.** `plans/test_substrait_values.py`.

**Cost.** A decimal quotient in Substrait takes a numeric's division. That was not timed.

**Elsewhere.** Integer quotients as floats, products of `i32` as `i64`, and averages of integers past 2⁵³.
