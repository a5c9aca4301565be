# A giant bucket waited minutes for its read replicas, and again after each restart

**Who found it.** A run of `monday` on 600 workers.

**How it showed.** Half of the pages failed for the first four minutes. A restart of the coordinators began that again, though the workers still had the copies.

**Cause.** Each coordinator allowed one more copy for each 32 s of CPU that its own queries had spent on the bucket, and kept that sum in memory.

**Fix.** The copies follow from the bucket's size in the catalog, and are made while it is loaded. [The decision](../large-read-replicas.md) has the rest.

**Test.** `tests/test_giant_bucket.py`, and those in `scheduler/src/placement/large_buckets.rs`.

**Cost.** The copies take disk even if nothing reads the bucket. No format changes.
