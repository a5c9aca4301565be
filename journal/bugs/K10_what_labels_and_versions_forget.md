# What labels and versions forget (K10, K11): still open

**How it showed.** A label is forgotten after 10,000 more, and is unknown to another role. A late upsert brings back a key that SQL deleted. All are in the manual. An outside review listed them at c10d57bf.
[A copy of a table](copy_forgets_a_feeds_deletes.md) is mended.

**What else was weighed.** Nothing was built. Each fix meets another promise:

- **Another role.** Two roles that load one table under the label `monday` may be one job or two, and the requests are the same. Taking them for one loses a load, and lets any writer block another's (a8).
- **10,000.** Labels are any text, so knowing them all takes room without bound, in every checkpoint. A table of labels on the workers would do, at a write more for each load.
- **`DELETE`.** A row of version 5, a `DELETE`, and an upsert of version 4 are a late change. The very same requests are also a reload from an older export, or the repair of a version that is too high.
  Since 0.1.0 the manual says that this upsert is stored, and the model in `tests/test_keys.py` demands it. Ignoring it would confirm a load that stored nothing.
  A table that can refuse the key also still knows it, even by a digest, and `DELETE` with `VACUUM` promises to erase it. Records that a purge drops would keep that promise, but not the first.
  A delete through the feed has a version, and so says which is meant.

**Test.** `tests/test_feed_limits.py`, expected to fail.
