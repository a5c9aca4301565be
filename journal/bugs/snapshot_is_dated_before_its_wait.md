# A snapshot had commits that were sent after its date

**How it showed.** A transaction with two million keys shortened a retention, and so took a snapshot. A `DELETE` was sent during its commit. `berth.as_of` with a time before that `DELETE` found the table empty,
and so did a restore to that time. An outside test of operators' tools found it. 0.2.0 has it too.

**Cause.** The date was read once, and the snapshot has all that is committed until its entry lands: through the check of the keys, waits for the catalog and lost races.

**Fix.** Each try at the entry reads the clock again, once it has the version that it is to follow. That holds for named and periodic snapshots too.

**Elsewhere.** The recycle bin's date is also read before the commit. It only says when a table may go, a day later, and chooses nothing.

**Test.** `test_a_slow_commits_snapshot_has_nothing_that_was_sent_after_its_date` in `test_snapshots.py`.

**Cost.** None.
