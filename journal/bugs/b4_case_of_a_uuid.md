# `CASE uuid WHEN constant` panicked

**How it showed.** Over a view or a subquery it got `XX000`. An outside comparison with PostgreSQL found it.

**Cause.** DataFusion looks the operand of a `CASE` of constants up in a table, which takes 16 fixed bytes for plain binary.

**Fix.** Such a `CASE` is lowered to comparisons. `tests/sql/test_optional_rules.py` tries the form with the other stored types.

**Test.** `tests/slt/simplified_conditions.slt`.

**Cost.** Its arms are tested in turn.
