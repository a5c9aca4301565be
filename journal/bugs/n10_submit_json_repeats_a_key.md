# `berth submit --format json` repeated a key

**How it showed.** For `SELECT sum(a), sum(b)` a reader got one of the two sums.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each column's name was its key.

**Fix.** A name that is repeated gets a number: `sum`, `sum_2`.

**Test.** `test_submit_gives_each_column_a_key_of_its_own` in `tests/test_load_fidelity.py`.

**Cost.** None.
