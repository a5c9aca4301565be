# A late upsert follows SQL's `DELETE`, or a copy with another key (K11): no fix is safe

**How it showed.** An outside review listed it at c10d57bf. Under `version_by`, an upsert of version 4 brings back a key whose row of version 5 was removed by `DELETE`.

**Why it stays.** Two clients send the same requests, and need opposite answers:

| Requests | One client means | The other means |
|---|---|---|
| A row of version 5, `DELETE`, an upsert of version 4 | A late change: ignore it | A reload from an older export, or the repair of a version that was too high: store it |
| A feed deletes `k = 1` at version 6, the table is copied with the key `(k, shop)`, an upsert of `(1, shop 9)` at version 4 | The deleted row, late: ignore it | A new row of another shop, which counts its own versions: store it |

The manual of 0.2.0 promises the second answer to both. The first would confirm a load and store nothing, which is worse than a row that is seen to be back. A narrower key is the second case the other way round, and a
delete has no value at all for another version column. A delete through the feed has a version, and so says what is meant.

**What was weighed.** A record of each `DELETE` keeps the key, which `DELETE` with `VACUUM` promises to erase. A digest of it still tells a guessed key, and cannot be dealt to new buckets. Records that last only until the next purge would lose the reload all the same.
An error in place of either answer would stop a feed for good.

**What was mended.** Where the new key only gains a constant or a default, the deletes can have meant no other value, and [are carried over](copy_forgets_a_feeds_deletes.md).

**Decision.** After SQL's `DELETE` any version may follow, and `docs/feeds.md` says so. A copy with another key is [refused](copy_forgets_a_feeds_deletes.md#one-rule) unless it says that it takes only the rows: unlike a feed, it has someone to read the error.

**Test.** `tests/test_late_upserts.py`.
