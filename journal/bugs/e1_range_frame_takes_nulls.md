# A `RANGE` frame whose end overflowed took in the NULL keys

**How it showed.** A row within 5 of a `bigint`'s end had the NULL rows in its frame of 5.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** DataFusion takes a sum that overflows for the partition's end, which lies past the NULLs.

**Fix.** A `bigint` key or offset, a time and an interval are measured in 128 bits.

**Test.** `tests/slt/single_values.slt`.

**Cost.** Such frames compare keys twice as wide. That was not timed.
