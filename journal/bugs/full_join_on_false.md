# `FULL JOIN ... ON false` tested every pair of rows

**How it showed.** Two tables of 300,000 rows timed out. An outside test of clients found it.

**Cause.** A condition that folds to false leaves no key. Other joins then lose a side, but a full join needs both.

**Fix.** It is planned as a union of its sides, each with NULLs for the other (`planner/src/import/mod.rs`).

**Test.** `test_a_full_join_on_false_tests_no_pairs` in `tests/sql/test_open_values.py`, and `tests/slt/distributed/stacked_tables.slt`.

**Cost.** None.
