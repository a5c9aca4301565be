# `width_bucket` of floats was one too low at some edges

**How it showed.** A value on the edge of two buckets, such as 0.6 among three from 0.9 down to 0, could be in the one before PostgreSQL's. With bounds near 1e308 every value was past the last.

**Cause.** PostgreSQL adds 1 before it drops the fraction, which rounds 0.9999999999999999 up. It also compares with the bounds first.

**Fix.** The same steps, in the same order. A product that would overflow is divided first.

**Test.** `tests/slt/expressions.slt`.

**Cost.** An infinite bound is an error, as in PostgreSQL.
