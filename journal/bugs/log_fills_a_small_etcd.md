# The catalog's log could fill a small etcd for good

**How it showed.** With `quota = "8MiB"`, a view of 50 kB was replaced 82 times. Every commit then got `53100`, for all of the 120 s that it was watched, though the catalog was tiny. An outside test found it. A larger quota ends it.

**Cause.** The log's entries are live keys to etcd. A checkpoint was due only after 1,000 of them, whatever their size, and is itself a write.

**Fix.** [A reserve](restart_beside_a_full_etcd.md) leaves room for that checkpoint. Once half of the rest is used, the leader writes one every 15 s, if anything has changed and it fits,
and trims the log up to it 5 s later (`catalog/src/log/trimming.rs`). To trim at once would turn the appends in flight into `40003`.

**Test.** `test_an_etcd_that_the_log_has_filled_makes_room` and `test_dropping_tables_makes_room_in_a_full_etcd` in `test_full_etcd.py`.

**Cost.** Those checkpoints, while room is short. With the default quota that is from 3 GiB on.
