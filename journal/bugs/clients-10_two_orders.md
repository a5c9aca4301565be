# A plan's sorted result mixed two orders after a kill

**How it showed.** A result that was sorted by a random lot gave the start of one order and the rest of another.
An outside test of clients and plans found it at c10d57bf.

**Cause.** A submitted graph never said that its order may vary, so the delivery checked nothing.

**Fix.** Both planners ask `Reruns::of`. An input counts as repeatable only if every fragment behind it is.

**Test.** `plans/test_same_as_sql.py`.

**Cost.** Such a result now fails with `58000`, as its query does.
