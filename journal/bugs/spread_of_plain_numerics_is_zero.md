# The variance of plain numerics lost its digits

**How it showed.** `stddev(v)` and `variance(v)` were 0 for 1e20 + 1, 1e20 + 2 and 1e20 + 3, and for values that differ in their 20th place.

**Cause.** The squares of a [plain numeric](plain_numeric_is_too_narrow.md) fit no type of Arrow's. So its values were rounded to 18 places, or made floats if they were too large for that.

**Fix.** Sums and sums of squares are kept in 640 bits, and only the result is rounded. A standard deviation is a plain numeric.

**Test.** `tests/slt/distributed/numerics_in_any_place.slt`.

**Cost.** A group's state has 168 bytes, where it had 80.

**What failed.** Nothing else was tried.
