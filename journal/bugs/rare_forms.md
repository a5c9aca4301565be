# Rare forms were refused, accepted or rounded

**How it showed.** `2>--comment` was a syntax error. A recursive query could give text for a column of numbers. `1e-20::float8::numeric` was 0,
and `1e25::float8::numeric` overflowed.

**Cause.** The tokeniser took the start of a comment for a part of the operator. The binder casts each round to the first term's types, whatever they are.
A float's cast to a plain `numeric` has 18 places.

**Fix.** A sign or a slash ends an operator, which also replaces the repair of `x>-5`. A round that mixes text, numbers, arrays and other types is `42804`.
A constant float becomes the numeric of its sure digits.

**Test.** `tests/slt/syntax.slt`, `mistakes.slt` and `number_casts.slt`.

**Cost.** A few operators that PostgreSQL lacks, such as `^-`, are read as two.

**What is left.** A float that is no constant still gets 18 places, since a column of decimals has one scale.
