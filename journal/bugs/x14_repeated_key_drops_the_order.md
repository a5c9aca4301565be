# An ordered aggregate that named a key twice ignored its last key

**How it showed.** `array_agg(n ORDER BY k DESC, k DESC, n)` came in the order of its input. With `k, s, k` it failed once it spilled.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion drops a repeated key from its list of directions and not from the columns that it keeps, so it compared the first two columns
alone.

**Fix.** A call is built without repeated keys, in the one place that builds it for every phase.

**Test.** `tests/slt/distributed/order_and_limits.slt`.

**Cost.** None.
