# One kill failed a large result that could come out otherwise

**How it showed.** A result of over 16 MiB got `58000` if a worker was lost after its first rows, and it depended on ties, a `LIMIT` of groups, sums of floats or `random()`.
It was a known issue, and an outside test of the scheduler showed it in four results of four.

**Cause.** The rest was made again, and the rows that had been sent were not those of the new making.

**Fix.** Such rows are withheld: they wait on the coordinator's disk until no loss can spoil them. After a loss they are thrown away, and the result starts again.
All of a result is withheld if an input that may differ lies on workers. If only the last fragment may differ, one large wave at a time is.
A write is not withheld, since it is run again. With a full, failed or hung disk, rows are passed on as before.

**Not chosen.** Sums that ignore the order of their terms would not mend ties. Reading ahead to disk after the first rows would only shorten the time in which a kill does harm.
A second copy of each such input would double the traffic of its shuffle.

**What failed.** At first a withheld result kept a digest of each row until its client had read it, so a user's fifth such cursor was refused. An outside test of the fix found that.
Digests now go when the result is whole, and are not kept for rows that will be withheld to the end.
Each such result also waited 7 s for a disk that was known to hang. Now only those wait that meet it first.

The limit was at first 1 GiB, which a plain export passes. It now goes by the coordinator's disk and the statement's timeout (`execution/withholding.rs`).
An outside test of that change found that digests were dropped on the strength of the higher limit, which falls as time passes. One kill then failed a result that came out the same.
They are now dropped only for what fits the lower limit. No test shows this, since it takes a timeout that is fitted to the machine's speed.

**Left.** Results beyond that limit. Rows that have been sent cannot be taken back, and those that fit with them are lost with the worker. So such a result needs a second copy somewhere, or else can fail.
Without the limit it would always fail, for want of disk or of time.

**Test.** `faults/test_withheld_results.py`; the simulation's `--stress withheld`. `faults/test_results.py` turns withholding off, to test what happens beyond its limit.

**Cost.** The first row of such a result comes only when all of it is made, or the limit. Each byte is written to the coordinator's disk and read back. `berth.withheld_bytes` changes the limit.
