# Substrait's second of a time was rounded up

**How it showed.** 59.6 seconds, as an `i32`, gave 60.
An outside test of clients and plans found it at c10d57bf.

**Cause.** Only quotients and averages were truncated.

**Fix.** The parts of times are too.

**Test.** `plans/test_substrait_values.py`.

**Cost.** None.
