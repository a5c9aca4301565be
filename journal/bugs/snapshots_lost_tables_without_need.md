# Snapshots lost tables that nobody had purged

**How it showed.** An outside test of the operator's tools found three ways at 0.2.0: dropping over a thousand tables at once, a purge beside an open
`TRUNCATE`, and a `VACUUM` after a change of layout.

**Cause.** A table that its own commit pushed out of the recycle bin looked purged. A purge with no bucket to seal never ended. And any earlier id of
a table counted as truncated.

**Fix.** A drop with a `Recycle` is no purge. A purge is under way only while some bucket owes it a seal. A table's past notes whether only changes of
layout lead from it.

**Elsewhere.** A change of layout inside a transaction had the edits of a `TRUNCATE`. It now marks its copy as the other does, and every step of a transaction must be such a copy, with no delete between.

**Test.** `tests/test_named_snapshots.py`.

**Cost.** All three need feature version 7, which has one more flag in checkpoints.
