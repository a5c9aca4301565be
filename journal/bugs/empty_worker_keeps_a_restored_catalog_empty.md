# An empty worker that called first kept a restored catalog empty

**How it showed.** An outside test put the catalog back to before its first worker. An empty worker called, then two sound ones. All statements got `58000` until the coordinator restarted. 0.2.0 has it too, with `established`.

**Cause.** A caller is judged after a read. Once an empty worker had called, that read failed with "the catalog is empty", so the version that a sound worker had seen was never noted.

**Fix.** After that failure alone, a later version from a worker of the same cluster is noted, and the read is tried again. That begins the usual repair. A worker with another cluster id already did.

**Test.** `test_restored_beginnings.py`.

**Cost.** None for a catalog that has workers.
