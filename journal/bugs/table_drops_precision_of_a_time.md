# `CREATE TABLE AS` dropped the precision of a time or an interval

**How it showed.** A column made from a `time(1)` kept six places of later values. An outside comparison with PostgreSQL found it.

**Cause.** Only a timestamp's column was given the modifier. A declared `TIME(1)` was refused.

**Fix.** Times and intervals get it too, so they can also be declared. `information_schema` now has an interval's precision.

**Test.** `tests/slt/time_precision.slt`.

**Cost.** Such a column waits for feature version 6, since 0.1.0 cannot round these types. Columns that exist stay without a precision.
