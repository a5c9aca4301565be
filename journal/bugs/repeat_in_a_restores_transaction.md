# A repeat in the transaction of a restore or a swap went wrong

**How it showed.** It doubled its rows, or succeeded without the swap. A job that swaps by renames stored nothing after a restore. An outside test of the lineage found it.

**Cause.** A label is judged by the committed tables, and the guard against that missed reloads and renames.

**Fix.** All of those are refused.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** Such a transaction must be sent as two.
