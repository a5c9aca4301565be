# A `sum(DISTINCT ...)` of nothing but -0 was 0

**How it showed.** PostgreSQL's is -0.

**Who found it.** The developer who mended the [plain sum](sum_of_negative_zeros.md).

**Cause.** The argument's zeros were made alike, as for any `DISTINCT`, and DataFusion's sum starts from 0.

**Fix.** A sum keeps both zeros, since the second adds nothing, and its values are added as a plain sum's are.

**Test.** `tests/slt/distributed/negative_zeros.slt`, and `test_the_sign_of_zero` in `tests/sql/test_differences.py`.

**Cost.** None.
