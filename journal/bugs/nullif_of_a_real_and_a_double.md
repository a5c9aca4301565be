# Arithmetic with `nullif` of a real and a double was done in single precision

**How it showed.** `credit / nullif(score, $1)` with a double gave -66666668 for -66666666.66. [The fix to functions of a real](functions_of_a_real.md) caused it.

**Who found it.** A tester who tried to break the fixes to types.

**Cause.** The binder takes that call for a double, and so widens nothing. It became a real later, and the arithmetic followed.

**Fix.** That part is undone: beside a double, the call is a double again.

**Test.** `tests/slt/reals.slt`.

**Cost.** It shows 3.3 as 3.299999952316284, as it did before. `test_nullif_of_a_real_and_a_double` is expected to fail.
