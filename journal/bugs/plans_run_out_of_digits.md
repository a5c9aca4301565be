# A submitted plan got `22003` for a tiny product

**How it showed.** The plan of `round(sum(v * v), 2)` failed on a `DECIMAL(38,18)` of 1e-12, where the query and fcc8f3c answered.

**Who found it.** A tester of the plain `NUMERIC`.

**Cause.** Only SQL was [run again](decimals_run_out_of_digits.md) with more digits.

**Fix.** So is a plan whose bodies are SQL, if its result keeps the types that a client may have been told.

**Test.** `test_a_submitted_plan_adds_up_a_tiny_product` in `tests/sql/test_numerics.py`.

**Cost.** Such a plan runs twice. So does one with a Substrait body, which states its own types, and so gets the error again.
