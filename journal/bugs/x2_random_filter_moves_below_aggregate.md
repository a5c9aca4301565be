# A sample of groups was a sample of their input

**How it showed.** `GROUP BY customer HAVING random() < 0.5` gave every customer, with half its total. Windows, joins and `unnest` were wrong likewise.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion moves a condition wherever its columns are, and a condition on a key gets a copy of that key.

**Fix.** `rules/volatile.rs` holds back volatile conditions, also those of joins, and conditions on volatile keys. No volatile equality becomes a join's key.

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** A sample of a join is taken after the join.
