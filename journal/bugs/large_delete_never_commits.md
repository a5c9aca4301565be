# A large DELETE could never commit

**Who found it.** A reproduction from outside, at the limits of a worker's memory.

**How it showed.** A `DELETE` of a sixth of one large bucket got `58000` after two or three minutes, whatever its timeout. The worker was checking it all the while.

**Cause.** A commit had two minutes, and a second for each 20 MiB of the change. A check takes as long as the bucket times the change's segments, unless zones rule files out.

**Fix.** Every 15 s the coordinator asks the workers whether their checks have got further, by a segment or a row group. If one has, the two minutes begin anew.
A worker that has refused the commit does not count, and nor does any after the eighth link, since a check that is made again and again gets no further.

**Also weighed.** A limit that grows with the bucket times the change. It would be hours for most large commits, also where a worker hangs.

**Test.** The commit's simulation has the deadline, and `storage/tests/changes/cases.rs` the report of progress. The whole case takes minutes, and was run by hand.

**Cost.** None for a commit that ends within 15 s. Workers of earlier releases do not report, and get the old limit. The check itself is no faster, so one that takes longer than a turn in the lock queue can still lose to a feed into its bucket.
