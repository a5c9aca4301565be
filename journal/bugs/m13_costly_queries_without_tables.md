# Long series and recursions passed a group's concurrency

**How it showed.** Six ran at once under `concurrency = 1`.
An outside test of limits found it at c10d57bf.

**Cause.** A query that reads no table was taken to be cheap, since its estimate goes by the rows of its inputs.

**Fix.** A plan with a recursion, or an operator of over a million rows, is admitted as a scan is.

**Test.** `test_costly_statements.py`.

**Cost.** A short recursion waits for its group too.

**Elsewhere.** A series whose bounds are not constant, or a slow function of few rows, still counts as cheap.
