# A giant's copies took every turn to fetch

**Who found it.** A reproduction from outside, after reading the change that made [those copies stand by size](../large-read-replicas.md). No release has it.

**How it showed.** Four co-located tables had a giant bucket that nothing read, behind a slow link. Once the fourth was being copied, a join of two small tables took 19 to 82 s in place of 0.01.

**Cause.** A worker fetches for four queries or commits at a time. A copy took one of those turns for as long as it lasted, and each table took its own. The join waited for a turn to fetch its replicated table.

**Fix.** Large read replicas have turns of their own, for their heads and for their seals.

**Test.** `test_slow_copies_of_a_giant_bucket_keep_no_query_from_fetching`. The seals' turns were mended by reading, and no test shows that.

**What is left.** The test's first form let the small table have the giant's voters, and then failed in two runs of three with the fix, while only one table was being copied. We take that for the link itself, which the copy fills: its ranges are not paced, and
at 3 Mbit/s a query's fetch waits behind them for over 10 s. The test now keeps the small table elsewhere, and that wait is in the known issues.

**Cost.** A worker may have eight fetches under way, and not four.
