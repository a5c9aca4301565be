# A submitted plan sent equal keys to different runs

**How it showed.** A join of rows that were hashed by a plain `NUMERIC`, 2.5 against 2.50, lost five rows in six. So did one by a padded `bpchar`.
An outside test of clients and plans found it at c10d57bf.

**Cause.** The hash reads bytes. SQL's planner gives it keys, and a plan gave it values.

**Fix.** A fragment computes SQL's own key of each such column, and sends it after the columns that readers see. A `split` leaves such a column out: rows that agree on all columns agree on the rest.

**Test.** `plans/test_equal_keys.py`.

**Cost.** One more column in those exchanges. A split by such columns alone divides nothing.

**What failed.** A change to the hash itself was rejected: workers of two releases must agree on it.

**Elsewhere.** Arrays and rows of those types, `buckets_of`, and Substrait's reads of a `bpchar`.
