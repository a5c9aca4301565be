# A cancelled DROP SNAPSHOT waited for keepers, and committed

**How it showed.** So did `CREATE SNAPSHOT`. An outside test of the catalog found it. 0.2.0 has it too.

**Cause.** They change the catalog outside a commit, and an error must mean that nothing has changed. So they were never interrupted. Nor were `DRAIN WORKER` and `FINISH UPGRADE`.

**Fix.** A cancel or a timeout ends all four until the appender asks for their change, which it does once the keepers are ready. After that they wait for the outcome, as a commit does.
An error after `DROP SNAPSHOT` has dropped it is now `40003`.

**What failed.** At first `DRAIN WORKER` could get `57014` after it had lowered the replicas of the history of queries. An outside test of the fix found that. It now waits from that commit on.

**Where else we looked.** Every other statement, and every Parse, Bind and Describe, is dropped at once.

**Test.** `faults/test_cancels.py`.

**Cost.** None.
