# A fragment was split though its partials were cached

**How it showed.** Tests of exact counts of hits failed now and then on a busy host, and passed with `skew_splitting = off`.

**Cause.** After two runs in a row that mostly missed, a coordinator lets the next fourteen be split, and the document did not say so. A dimension that changed three times showed it at will.
400 runs of a warm query at a load of 78 on 32 cores had no split.

**Fix.** Only [the document](../../docs/query-cache.md). No answer can change: each split has a driver of its own, which neither reads nor fills the cache (`worker/src/attempt/partials.rs`).

**Test.** `sql/test_query_cache.py` alternates split and whole runs over a warm cache.

**Another cause.** One of those tests failed again, with 12 misses. Replicas install a seal's files a second or two after `VACUUM` returns, and the partials of the tail do not serve for them.
Five of six new clusters showed those misses. The tests' set-up now waits for that, and they count as before.
