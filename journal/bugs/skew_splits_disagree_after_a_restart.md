# After a restart, a bucket's skew splits lost some rows and counted others twice

**Who found it.** A reproduction from outside, after reading the invariant of the splits by files.

**How it showed.** A new aggregate over a split bucket, with a range on a date, counted 437,500 or 525,000 rows for 500,000.

**Cause.** At first sight each worker decided whether the splits take whole files, by counting those that the window meets. What it knows of a
small file's range depends on whether it has read the file. So a worker that had restarted took files, and the others row groups.

**Fix.** The coordinator chooses, and sends the choice with the seal (`coordinator/src/execution/splits.rs`). Each attempt reports a digest of how it has
divided each scan: the way, the files with their order and live rows, and the hashed columns. The supervisor fails a stage whose digests differ.

**The other choices that attempts must make alike.**

| Choice | Follows from |
|---|---|
| Turns or slices of row groups | The manifest's outlines and the scan's own ranges, before any runtime filter. It is in the digest |
| Which files are dealt, and in which order | The seal that the coordinator names. Files with no row left are now dropped first, so it cannot matter which replica still lists one |
| A tail's rows, and splits by keys | Hashes of values, by columns that the program names |
| By position or by values; a join's variant; the use of summaries | The supervisor or the coordinator, once for a stage |
| The bounds of ranges | One sample, which one attempt makes and all are sent |

**Other ways.** Workers could count by the manifest alone, but the next input to that count could again be local. Always taking files would have one core read a narrow window.

**Test.** `test_splits_add_up_though_only_one_replica_has_yet_to_read_a_small_file`, and `simulation/tests/divisions.rs`.

**Cost.** The catalog lists no files, so the coordinator guesses their number from the bucket's size and the table's range of times. A guess that is too low,
as for a table without partitions, leaves the first summary to the second run.
