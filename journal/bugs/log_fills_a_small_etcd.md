# The catalog's log can fill a small etcd for good: still open

**How it showed.** With `quota = "8MiB"`, a view of 50 kB was replaced 82 times. Every commit then got `53100`, for all of the 120 s that it was watched, though the catalog was tiny. An outside test found it. A larger quota ends it.

**Cause,** not confirmed. The log's entries are live keys to etcd, and seem not to be trimmed once it is full. A checkpoint is a write.

**Fix.** None has been tried. [A reserve below the quota](restart_beside_a_full_etcd.md) would leave room for that checkpoint.

**Test.** None.
