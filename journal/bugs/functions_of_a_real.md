# Functions of a `REAL` were computed in single precision

**How it showed.** `sqrt`, `ln`, `sin` and the like of a `REAL` were wrong from the 7th digit, so a haversine distance of 254 m was 0. `r = ANY (ARRAY[0.1, 3.3])` found rows that PostgreSQL does not, and `nullif(r, 0.5)` showed 3.299999952316284.

**Who found it.** A tester of the clients.

**Cause.** DataFusion has these functions for reals too. The array became an `IN` list, whose constants take the real's type. `nullif` had the type in which it compares.

**Fix.** Their float arguments are cast to doubles (`widen_reals` in `sql/src/typing/numbers/operands.rs`). A list that was an array of numerics has a label that says so. `nullif` casts its result back. A plain view of an earlier build is cast to the floats that its columns have, also once it is replaced (`sql/src/resolve/floats.rs`).

**Test.** `tests/slt/reals.slt`. Views of the build before were read and replaced by hand.

**Cost.** New tables and views get doubles for these. An older view's `REAL` column still has 7 digits. An older materialized view's `nullif` is read as a real.

**What failed.** At first the label broke such an array in a query of the system tables, and an older view could not be replaced by its own text.

**What is left.** `to_char` of a real, which needs a change on the workers, and a recursive query, whose types are fixed before. `test_a_real_by_a_template` and `test_a_recursive_root_of_a_real` are expected to fail.
