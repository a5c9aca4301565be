# Long keys ended a worker, again at each start

**How it showed.** Upserts of keys of 20 MB into 32 buckets took a worker that was allowed 352 MiB to 572, and to 709 when it next started.

**Cause.** Keys were looked up in as many buckets at once as there were cores for. Each lookup holds a segment's keys, and those of a
row group that it searches.

**Fix.** Lookups pass two gates (`storage/src/gate.rs`), one for each of those, which admit an eighth of the cache or 64 MiB. They are
always passed in that order, and whoever holds a pass waits for nothing else but the disk. Up to 1 MiB needs no pass.

**Test.** `test_long_keys_are_looked_up_in_many_buckets_at_once_and_again_at_a_start` in `tests/faults/test_long_rows.py`.

**Cost.** A worker with a small cache checks fewer buckets of a large load at once.
