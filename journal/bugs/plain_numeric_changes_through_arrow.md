# A plain `NUMERIC` changed on its way through Arrow

**How it showed.** Loaded from Arrow or Parquet, a `decimal256` of 0.1 became 0.09999999999999999 in a `DOUBLE PRECISION`. One of 1e-25 became 0 in the plain `NUMERIC` of an earlier build.

**Cause.** Only a `decimal128` was converted by its digits. A [plain numeric](plain_numeric_is_too_narrow.md) is now sent as a `decimal256`, which was left to Arrow's cast.

**Fix.** It is read as its text would be.

**Test.** `test_a_plain_numeric_goes_through_arrow_into_other_types` in `tests/sql/test_numerics.py`.

**Cost.** Such a column loads at the speed of text.

**What failed.** Nothing else was tried.
