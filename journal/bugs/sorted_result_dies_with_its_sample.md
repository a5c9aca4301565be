# One kill failed a result that was sorted by long keys, or by a sum of floats

**How it showed.** A cursor over `GROUP BY ... ORDER BY min(body)` or `ORDER BY sum(f)` got `58000` when a worker died.

**Cause.** The sample of the ranges lay on one worker if it had over 512 KiB, and no other sample gives the same waves. And where a sum of floats sorted the result, its last digits were part of the digests.

**Fix.** A sample has only the first 256 characters of a text, and comes back to the coordinator up to 8 MiB. Groups are known by their exact columns also where a sum sorts them.
The rows of both makings stay in one order, since they come from different ranges with the same bounds. Within a delivery that is partly sent there is no bound, so there the whole rows must be the same.
A bound that is drawn from such a sum is moved a little, or the group that it came from would change sides with its last digit.

**Test.** `faults/test_results.py`, which checks the rows and their order.

**Cost.** Texts that share their first 256 characters are sorted by one core. Up to 16 MiB of the coordinator's memory for a sort by long keys.

**Left.** A window or an inner `LIMIT` with ties to break, and a sum of floats in a subquery. Rows that were sent cannot be taken back, so each needs the same outcome twice: a total order on whole rows, and sums that are exact.
