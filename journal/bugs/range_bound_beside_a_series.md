# One kill failed a result sorted by a sum of floats, beside a series

**How it showed.** `test_sums_of_floats_over_a_table_function_are_made_again` got `58000` once in CI. On 069de347 it then failed 3 of 120 runs, twelve at a time.

**Cause.** A range's bound is a sampled key. A sum that is added up again can land on the other side of its own bound, so such bounds are moved a little. But where the planner could not vouch for the rows at all, as beside a series, it took no key to vary.

**Fix.** There, every key is taken to vary. The test then passed 160 of 160 runs, twenty at a time.

**Test.** `tests/sql/test_range_bounds.py` reads the plan, and so fails every time without the fix.

**Cost.** One multiplication for each row that may be sampled.
