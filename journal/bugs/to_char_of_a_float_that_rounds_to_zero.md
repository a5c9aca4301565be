# to_char dropped the sign of a float that rounds to zero

**How it showed.** `to_char(-0.001::float8, '0.00')` gave ` 0.00`, and PostgreSQL gives `-0.00`. An outside test of clients noticed it at c10d57bf.

**Cause.** Floats followed the rule for numerics, which have no negative zero.

**Fix.** A float keeps its sign.

**Test.** `tests/slt/signed_zero_templates.slt`.

**Cost.** None.
