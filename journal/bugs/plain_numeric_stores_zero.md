# A plain `NUMERIC` stored 1e-20 as 0

**How it showed.** With [18 places](d4_plain_numeric_drops_digits.md), digits past those were still dropped without a word. Every value
was also printed with 18 places, where it had had 10.

**Cause.** Nothing told a plain column from one that was declared `DECIMAL(38,18)`, which must round.

**Fix.** A plain column is `DECIMAL(37,18)` ([at first 38,17](plain_numeric_refuses_doubles.md)), a type that is hardly ever declared, and that type is strict. A constant, a parameter or
a loaded value with more places is `22003`. A computed value is rounded, but never to zero, and the same holds for a cast of a float or
a text to `NUMERIC`. The type prints 10 places, as a plain column first did, and more where the value has them. No format changes,
and a dump or a copy of a column stays strict.

**Test.** `tests/sql/test_numerics.py`.

**Cost.** A write with over 18 places fails, unless it is a double's. A declared
`DECIMAL(37,18)` is as strict. Existing columns keep their type, and go on rounding.

**What failed.** 38 digits cannot hold both the 28 that a plain column once had before its point and a quotient's 16 after it; it now
has 19. A wider type, or a scale for each value, would change every segment, key and hash, so that is still a known issue.
Refusing computed digits too would stop `SET price = price * 1.05` at its ninth run.
