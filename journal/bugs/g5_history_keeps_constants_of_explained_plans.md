# The history kept the constants of an explained plan

**How it showed.** After `EXPLAIN SUBMIT`, the plan's whole JSON was in `shape` for 30 days.
An outside test of rights found it at c10d57bf.

**Cause.** A plan was known by its first brace, and its record has `EXPLAIN` before that.

**Fix.** That word is passed over first.

**Test.** `tests/test_side_doors.py`.

**Cost.** None.
