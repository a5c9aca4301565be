# One kill failed large sorted and ranked results

**How it showed.** A cursor over `JOIN ... ORDER BY`, `GROUP BY ... ORDER BY`, `ORDER BY id LIMIT 1400000` or `rank()` got `58000` when a worker died, though each has one answer.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The sample of the ranges reads the lost shuffle, so it was drawn again, and calls `random()`. And any window or limit in an input counted as unrepeatable, which failed the query at once.

**Fix.** A complete sample is kept, since any bounds will do. After the loss of an unrepeatable input the result is *replayed*: the waves that were sent are made again, and
the count and the sum of their rows' digests must equal those of what the client has. No row is added before that, so the client gets exactly the second making, or an error.

**Test.** `faults/test_delays.py` and `faults/test_results.py`, which check the rows. The simulation no longer excuses any error under one fault, nor the audit a lost result.

**Cost.** The coordinator hashes every row of a large result that has such an input. A replay takes about as long as the rows did at first, and a result that does differ fails that much later.

**What failed.** Proving windows and limits repeatable in the planner was dropped on paper: that depends on ties, which only the rows know.

**Left.** A sample with keys of more than about 60 bytes lies on one worker, and the result ends with that worker.
