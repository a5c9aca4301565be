# Deaths under a split bucket counted for ever

**How it showed.** A cursor over a table with a hot bucket got `58000` at the fourth kill, though its scan had succeeded after each.
An outside test of the scheduler found it at c10d57bf.

**Cause.** A death noted every partition of its attempt, and a success cleared only the whole ones.

**Fix.** A stage that is complete clears all its partitions.

**Test.** `tests/faults/test_split_deaths.py`. Its first form passed without the fix, since the bucket was not split: it now forces that.

**Cost.** None.
