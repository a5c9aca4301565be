# JDBC rounded decimals to the scale of an earlier run

**How it showed.** After six runs of `SELECT sum(price) * ?` with 2, one with 1.125 gave 22.49 for 22.48875. So did a column of a table that was replaced by one with more places.

**Who found it.** A tester of the clients.

**Cause.** Every decimal was described with its scale, which follows from a parameter's value. JDBC describes a named statement once, and rounds by what it was told.

**Fix.** A description that may outlast one run has a scale only for a column or a cast, as PostgreSQL's has. If that scale changes, the statement gets the `0A000` on which drivers prepare it again.
They do so only if the error names the routine that PostgreSQL's does, which it now has.

**Test.** `scales` in `tests/clients/JdbcClient.java`, and `test_a_prepared_statement_is_told_only_the_scales_that_last` in `tests/sql/test_declared_types.py`.

**Cost.** A prepared statement with a decimal in its result is described once more.
