# A drain failed a RESTORE of a table with one replica

**How it showed.** A worker was being drained when a restore began. It was removed and stopped, and the restore's `COMMIT` got `58000`.
A tester of operations found it.

**Cause.** A move that is older than a load need not wait for it, since a load stages on learners too. A restore staged only on voters.

**Fix.** A restore has the learners stage its buckets too. Their copies do not count towards the majority.

**Test.** `test_a_restore_outlasts_a_drain_that_began_before_it` in `tests/test_restore.py`.

**Cost.** A bucket that is moving is downloaded once more.
