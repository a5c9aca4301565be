# The random test of borrowed columns failed by chance

**Who found it.** A whole run of CI.

**How it showed.** No answer was wrong. But the test also wants 1.2 rows read from borrowed columns for each that was made, and got 1.18. Other runs gave 1.19 to 1.73.

**Cause.** The test's own. Four seeds run side by side, and each added the difference in the workers' counters over its own round. Those counters are of all seeds.
So a row was counted one to four times, by how the threads overlapped. Most reads are of the one large seed, which counted less the longer it ran alone.
Our first guess, that it depends on how many replicas make a column, was wrong.

**Fix.** The counters are read once around each whole round. The limit, the seeds, the queries and the faults are as they were.
Nine runs then gave 1.72 to 2.09, three of them crowded on two cores. Without reuse the ratio cannot pass 1.
The test later went [with borrowed columns](../shortcuts.md).
