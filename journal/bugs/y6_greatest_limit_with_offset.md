# The greatest `LIMIT` with an `OFFSET` was called negative

**How it showed.** `LIMIT 9223372036854775807 OFFSET 2` over a union or a join got `42000`. An outside reading of the optimiser found it.

**Cause.** `push_down_limit` adds the counts, and writes the sum as a `bigint`.

**Fix.** The rule runs only where the sum fits. That covers nested offsets and submitted plans, which a cap in the binder would not.

**Test.** `tests/slt/simplified_conditions.slt`.

**Cost.** None.
