# `CREATE TABLE AS` dropped the precision of a time or an interval

**How it showed.** A column made from a `time(1)` kept six places of later values. An outside comparison with PostgreSQL found it.

**Cause.** Only a timestamp's column was given the modifier. A declared `TIME(1)` was refused.

**Fix.** Times and intervals get it too, so they can also be declared. `information_schema` now has an interval's precision.

**What failed.** Before feature version 6, `CREATE TABLE AS` of such a value then got `0A000`, as an outside test of the fix found. It now makes a column without a precision there, as it did before.

**Test.** `tests/slt/time_precision.slt` and `tests/faults/test_upgrade.py`.

**Cost.** A declared precision waits for feature version 6, since 0.1.0 cannot round these types. Columns that exist stay without a precision.
