# `= ANY` of an array parameter was wrong about NULLs beside a constant

**How it showed.** `$1::int = ANY($2)` was NULL for NULL and an empty array, and false for 1 and `{2,NULL}`.

**Who found it.** A tester of the clients found the first, and its developer the second.

**Cause.** It is written as `array_has`, which becomes an `IN` list beside a column. Beside a constant it was folded first, by DataFusion's meaning.

**Fix.** `array_has` of a constant array has the meaning of that list.

**Test.** `test_any_of_an_array_parameter_beside_a_constant` in `tests/sql/test_declared_types.py`.

**Cost.** None.
