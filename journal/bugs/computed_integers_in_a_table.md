# Computed integers became bigints in a table, so `sum(x) / n` kept its fraction

**How it showed.** After `CREATE TABLE f AS SELECT got - sent AS days`, `sum(days) / count(*)` gave 3.5 for PostgreSQL's 3. So did sums of `ntile`, `gcd` and `unnest(ARRAY[1, 2])`. A sum of `generate_series(1, 2::bigint)` erred the other way.

**Who found it.** A tester of the clients.

**Cause.** Constants and differences of dates are bigints here. Within a query their kind is followed, but a table took the type, and the kinds of those calls were not known.

**Fix.** `sql/src/typing/integers.rs` finds the outputs that PostgreSQL has as integers and that can never pass one, and `CREATE TABLE AS` makes `INTEGER`s of those. `typing/numbers` knows the calls.

**Test.** `tests/slt/computed_integers.slt`.

**Cost.** Such a column now refuses a later value of over 32 bits, as PostgreSQL's does. Older tables keep their types.

**What failed.** At first `ntile` stayed a bigint, behind the binder's cast.

**What is left.** A series, an `unnest` and arithmetic that might overflow stay `BIGINT`s: statements that work today compute larger values from them. So does a colocated key, which must match its group's. Clients are still sent bigints. `test_a_wide_integer_in_a_table` and `test_the_type_of_a_computed_integer` are expected to fail.
