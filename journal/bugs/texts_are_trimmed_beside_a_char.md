# The items of a `text[]` lost their spaces beside a `CHAR`, and an argument of `EXECUTE` kept its own

**How it showed.** `code = ANY(ARRAY['OSL '])` found `OSL`, where PostgreSQL compares texts. After `PREPARE p AS ... WHERE code = $1`, `EXECUTE p(upper('osl '))` found nothing.

**Cause.** The array became an `IN` list, whose constants take the type of what they are compared with. And a parameter beside a `CHAR` is described as `text`.

**Fix.** Such items are cast to `text`, and such an argument to `varchar`.

**Test.** `tests/slt/distributed/mixed_chars.slt` and `tests/slt/execute.slt`.

**Cost.** None.
