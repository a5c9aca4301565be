# `TRY_CAST` failed on an overflow

**How it showed.** `TRY_CAST(f AS real)` of 1e70 gave `22003`, and not NULL. So did arrays, `jsonb` numbers, and a decimal that overflowed
as it was rounded. A float was rounded otherwise than by `CAST`, and a plain `numeric` had 10 places.

**Cause.** Its operand was prepared by the functions that `CAST` uses, and those fail.

**Fix.** Between numbers it is one function, which runs the cast and finds the rows that fail by halving the batch.

**Test.** `tests/slt/try_cast.slt`.

**Cost.** A batch in which most rows overflow is cast row by row. A comparison of such a `TRY_CAST` skips no files.
