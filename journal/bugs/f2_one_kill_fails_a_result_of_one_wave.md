# One kill failed a large result that was made as one wave

**How it showed.** A `UNION ALL` of two tables got `53200` if its holder was killed after 5.5 million rows, and `58000` after 8.5 million.
An outside test of the scheduler found it at c10d57bf.

**Cause.** The coordinator remembers a digest of each row that it has sent of a wave, up to 8 million. To match them with a second making, it built a table of 80 bytes a row.

**Fix.** The digests are sorted in place, with one bit each. Once there is no room for more, the rest of the wave is [withheld](f20_results_that_come_out_otherwise.md) until the coordinator has all of it.

**Not chosen.** Shuffling a union's arms would give it waves, but would move every row once more, and would not help a sort by one worker or one huge bucket.

**Left.** A rest that is too large to withhold is passed on as before.

**Test.** `faults/test_withheld_results.py`, `faults/test_single_faults.py`.

**Cost.** The client of such a wave pauses after 8 million rows, while the rest moves to the coordinator's disk.
