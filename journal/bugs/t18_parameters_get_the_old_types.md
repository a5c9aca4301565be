# Parameters got a column's old type

**How it showed.** For half a second after DDL on another coordinator, a new statement's timestamp was stored as midnight.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Parameters were described by the cached catalog.

**Fix.** `Session::describe` reads the catalog first, and uses the transaction's version if it has one.

**Test.** `tests/test_ddl_conflicts.py`: `test_parameters_have_the_types_of_a_table_that_another_coordinator_has_just_replaced`.

**Cost.** One read of the catalog for each statement that is prepared with a parameter of no type.
