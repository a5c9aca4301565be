# now() moved within a transaction

**How it showed.** A job that copied old rows to an archive, and deleted them by the same condition, deleted rows that it had not
copied.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each plan read the clock for itself.

**Fix.** The session keeps the times of its transaction and its statement (`sql/src/times.rs`), and gives them to the planner, for
submitted plans, defaults and system tables too. They are no part of a cache's key, since a plan that uses them is never reused or
shared. A statement that is run again by itself starts a new transaction, with a new time.

**Test.** `test_a_transaction_has_one_time_by_every_way_to_it` in `tests/test_changes.py`, and `tests/slt/defaults.slt`.

**Cost.** None.
