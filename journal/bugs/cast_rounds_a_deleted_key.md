# A deleted key came back through a copy that rounded it

**Found by** a reproduction from outside, after reading the binder.

**How it showed.** `INSERT INTO copy SELECT k::timestamp(0), v` into a plain `TIMESTAMP` key succeeded. The rows got rounded keys, the markers kept theirs, and a late upsert brought a deleted key back.

**Cause.** The binder passed over any cast to the column's base type, and the markers were converted by the column's type alone.

**Fix.** The markers' keys go through the cast's own type too. A key that does not come back from that unchanged refuses the copy, as with a narrow column.
Refusing every cast with another modifier was less code, but would have refused casts that widen.
The first fix rounded the markers' versions as well. A tester found that a late upsert then revived a key, and a newer one was dropped: the feed's own versions are not rounded.

**Test.** `test_a_cast_that_is_narrower_than_the_copy_must_keep_each_deleted_key`, and the next, in `tests/test_copied_versions.py`.

**Cost.** Such a copy gets `0A000`.
