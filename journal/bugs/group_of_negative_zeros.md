# A group of nothing but -0 showed 0

**How it showed.** `GROUP BY f`, `DISTINCT` and `nullif(f, 1)` gave 0 for -0, so that `atan2(f, -1)` had the other sign.

**Cause.** DataFusion's table of groups keeps 0 for both, and `nullif` was given canonical values.

**Fix.** The executor notes whether a group has had only -0 (`exec/src/operators/negative_zeros.rs`). Unlike taking the first row's sign, that is the same in any order and on any number of workers.
An array of floats is shown as its group's greatest, and `nullif` of floats compares keys but gives its argument.

**Test.** `tests/slt/distributed/negative_zeros.slt`.

**Cost.** A byte for each group and key that is a float. Rollups with such a `nullif` are built again once.

[Their sum](sum_of_negative_zeros.md) was mended later.
