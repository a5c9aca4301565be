# What labels and versions forget (K10, K11): still open

**How it showed.** A label is forgotten after 10,000 more, and is unknown to another role. A late upsert brings back a key that SQL deleted, or that was deleted before the table was copied with `INSERT ... SELECT`. All are in the manual. An outside review listed them at c10d57bf.

**What else was weighed.** Nothing was built. Each fix meets another promise:

- **Another role.** Two roles that load one table under the label `monday` may be one job or two, and the requests are the same. Taking them for one loses a load, and lets any writer block another's (a8).
- **10,000.** Labels are any text, so knowing them all takes room without bound, in every checkpoint. A table of labels on the workers would do, at a write more for each load.
- **`DELETE`.** To ignore the late upsert, a table must keep the key. But `DELETE` and `VACUUM` are the documented way to erase a key, and to mend a version that is too high. Markers that a purge drops would narrow the gap. They need a new kind of segment, since a seal may drop no marker.
- **The copy.** A query gives only live rows, and the new table may have another key.

**Test.** `tests/test_feed_limits.py`, expected to fail.
