# A label made a repeat of another load

**Found by** a user's trial of a daily job, and a reproduction from outside.

**How it showed.** A label that was used again for other rows, an empty label, and a second table's load through the same staging table all succeeded and stored nothing. Another role's repeat was stored twice if only an empty `COPY` named the label, or if a column had been widened.

**Cause.** A role's own repeat was compared only by the names that `COPY` loaded. The digest covered only the `COPY`s that named the label, and depended on how columns round.

**Fix.** A repeat must have the first load's digest of all its `COPY`s, and its statements' tables. Where rounding has changed, another role is refused whatever its rows. An empty label is refused.

**What else was weighed.** Comparing the tables that were written would refuse a true retry whose `DELETE` had found no rows. Digesting values before they are rounded needs a second conversion in every decoder.

**Test.** `tests/test_same_loads.py`, and `tests/test_feed_limits.py`.

**Cost.** A repeat reads its files. Every `COPY` in a transaction block hashes its rows, since a label may follow. That was not measured.
