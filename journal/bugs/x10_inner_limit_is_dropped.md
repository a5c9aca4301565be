# In a correlated subquery, an OFFSET dropped the LIMIT below it

**How it showed.** "The second and third of each customer's first three" gave all but the first.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Decorrelation turns a limit over a sort into a row number. It took the sort's order and input, and forgot that the sort had a limit of its
own.

**Fix.** The row numbers end at the lesser of the two limits.

**Test.** `tests/slt/distributed/order_and_limits.slt`.

**Cost.** None.
