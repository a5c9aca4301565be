# What labels and versions forget (K10, K11): still open

Labels [now last a day, and another role's repeat is refused](../judging-repeats.md).

**How it showed.** A label is forgotten after 10,000 more, and is unknown to another role. A late upsert brings back a key that SQL deleted. All are in the manual. An outside review listed them at c10d57bf.
[A copy of a table](copy_forgets_a_feeds_deletes.md) is mended.

**What else was weighed.** Nothing was built. Each fix meets another promise:

- **Another role.** Two roles that load one table under the label `monday` may be one job or two, and the requests are the same. 0.2.0 promises that they are two. Taking them for one loses a load, and lets any writer block another's (a8).
- **10,000.** 0.2.0 says that it remembers a role's last 10,000, so a feed may number its loads in a circle, by the second of the day or modulo 65,536. Its label 0 then comes again after 10,000 others, and that load must be stored.
  A very late repeat sends the same requests, and must not be. Remembering more would turn rows that are doubled in breach of the manual into rows that are lost in keeping with it.
  A digest of the rows would tell most such pairs apart, but not a feed of counts or heartbeats. Knowing every label would also take room without bound: a table on the workers was designed, at a query more for each load, and not built for that reason.
- **`DELETE`.** A row of version 5, a `DELETE`, and an upsert of version 4 are a late change. The very same requests are also a reload from an older export, or the repair of a version that is too high.
  Since 0.1.0 the manual says that this upsert is stored, and the model in `tests/test_keys.py` demands it. Ignoring it would confirm a load that stored nothing.
  A table that can refuse the key also still knows it, even by a digest, and `DELETE` with `VACUUM` promises to erase it. Records that a purge drops would keep that promise, but not the first.
  A delete through the feed has a version, and so says which is meant.

**Test.** `tests/test_feed_limits.py`, expected to fail.
