# One kill failed a large ROLLUP with a sum of floats

**How it showed.** A tester of the core found it. A cursor over `SELECT k, g, sum(f) ... GROUP BY ROLLUP (k, g)` got `58000` when a worker was killed after its first rows, three times in three.

**Cause.** Groups that are made again are known by their keys, and not by their sums. But one key of grouping sets is the id of the set, which no result shows, so the last digits of the sums were compared too.

**Fix.** The result fragment gives that id in a hidden last column, which the coordinator digests and then drops (`planner/src/tree/inexact.rs`).
To leave the id out of the keys would have been wrong: a subtotal would pass for a group whose key is NULL, so that one row came twice and the other never.

**Test.** `faults/test_results.py`, in which every key has such a pair.

**Cost.** One small column from the workers, only for grouping sets that show such a sum.

**Left.** As with a plain `GROUP BY`, the result must show the keys unchanged. `coalesce(k, 'all')` alone is not enough.
