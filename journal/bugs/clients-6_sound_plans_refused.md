# Sound plans were refused

**How it showed.** An `EXCEPT` got `42703`, a window beside a correlated subquery was taken for recursion, and a `split` failed if the filter was contradictory. `first_value` with no argument gave `XX000`.
An outside test of clients and plans found it at c10d57bf.

**Cause.** Names, as in clients-9. The subquery's arguments were read from above the window, which one run cannot share. The split was applied after the scan had been optimised away.

**Fix.** The arguments come from below the window. A split whose input is gone is dropped. A missing argument is named.

**Test.** All three new files of `tests/plans`.

**Cost.** None.

**Elsewhere.** A subquery that reads a window's value, a sum of floats or the rows of a `LIMIT` is still refused in a body, now with the true cause.
