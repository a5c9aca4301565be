# An average of large floats was infinite

**How it showed.** `avg(1e308::float8)` of three rows was `Infinity`, where PostgreSQL gives `22003`. So was a sum over a moving frame. An outside comparison with PostgreSQL found it.

**Cause.** Only the plain sum had an accumulator that checks. Variances and correlations were tried, and were right.

**Fix.** The average is built on that sum, with the same state as before. A frame knows whether its values are finite.

**Test.** `tests/slt/rare_cases.slt`.

**Cost.** One test for each value, outside the executor's own kernels.
