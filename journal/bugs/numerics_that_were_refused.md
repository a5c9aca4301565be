# Recursion, quoted numbers and `ANY` were refused with numerics

**How it showed.** A recursive query that divides its first term got `0A000`, and one that began with `100::numeric` was rounded to 10 places in each round. `power(2.25, '0.5')`
was refused, as was `h > '5.5'` for a subquery's `extract`, and `d = ANY($1)` in a select list or under `NOT`.

**Cause.** The binder fixes the types of a recursive query by its first term. It types a quoted constant by our type for its neighbour, which may be an integer that stands for a
numeric. And DataFusion casts no array of decimals to another, which showed wherever a type was asked for before our own casts were added.

**Fix.** A numeric column of a recursive query that needs more places becomes a [plain numeric](plain_numeric_is_too_narrow.md), and the recursive term is typed again. Quoted numbers
are typed where the kinds of numbers are known. `array_has` and `array_position` take any two kinds of number, so `extract(...) = ANY($1)` is described as `numeric[]`, as in PostgreSQL.

**Test.** `tests/slt/wide_arithmetic.slt`, and `tests/clients/test_described_types.py`.

**Cost.** Such a column shows no zeros at its end, and is rounded at the 38th place.
