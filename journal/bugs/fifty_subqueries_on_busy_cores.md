# The test of fifty subqueries failed now and then

**How it showed.** `test_fifty_subqueries_are_answered[in_as_values]` measured 1.0 s of CPU in a whole CI run, where it allows under 1 s.

**Cause.** On a quiet machine that statement plans in 0.69 s, and took 0.63 s at c10d57bf (one run each). Busy neighbours on the same cores stretch CPU time.

**Fix.** The test keeps its limit and its statements, and runs after all others.

**Not done.** About 30% of that planning goes to DataFusion's naming of expressions whenever it is asked for a type.

**Test.** That test.

**Cost.** A few seconds of CI. The limit is no longer held under load, so planning could slow by nearly half unnoticed.
