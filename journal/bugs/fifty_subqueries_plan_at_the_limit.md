# A sum of fifty subqueries planned at its test's limit

**How it showed.** In a run of CI, `test_fifty_subqueries_are_answered[in_as_values]` took 1.0 s of CPU, where it may take under 1 s. No fix had slowed it: 0.2.0 took 0.98 s on the same machine.

**Cause.** A profile put a third of the time into finding the type of the sum so far, which goes over all of its terms again for each new term, and prints their names. DataFusion's coercion does so once, and `Checks` did once more.

**Fix.** A [chain](r15_sum_plans_in_cubic_time.md) keeps its type, and `Checks` reads that. In three alternate runs of three statements on a busy machine, the median went from 0.94 s to 0.80 s.

**Elsewhere.** The coercion is DataFusion's, and still takes time by the square of a sum's length, which is at most 128.

**Test.** The one that failed, unchanged. It failed only by chance.

**Cost.** None.
