# On 600 workers a feed fell behind without bound

**How it showed.** `bench/run monday fleet --with feed`, on many machines: commits were minutes late. Logs of each commit's steps found it.

**Cause.** A transaction of over 1 MiB was staged before it was linked, and a flush waits 3 s for a worker that is slow, though it has its quorums. With 600 busy workers there often is one.

**Fix.** A load's last rows travel with its links if no worker gets over 1 MiB. A larger last flush does not wait those 3 s, unless a worker would miss some of it. [The figures](../slowest-of-600.md).

**Tests.** `test_a_load_that_is_small_for_each_worker_travels_with_its_links` in `tests/test_commits.py`, and `a_flush_waits_for_a_slow_worker_only_if_that_would_miss_rows` in `crates/writer/src/staging.rs`.

**Cost.** A stream of such commits is no longer slowed to its slowest replica, which then catches up from its peers, as after small commits.
