# `EXECUTE` did not convert an argument to the type of an undeclared parameter

**How it showed.** After `PREPARE p AS ... WHERE id = $1`, `EXECUTE p(0.6)` found nothing, where PostgreSQL finds 1.

**Cause.** The argument was written into the text as it stood.

**Fix.** It is cast to the type that a driver would be told, unless it is quoted or that is a numeric.

**Test.** `tests/slt/execute.slt`.

**Cost.** The first such `EXECUTE` of a statement also describes it.
