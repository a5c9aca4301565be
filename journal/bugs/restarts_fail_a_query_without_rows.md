# A rolling restart failed a long query that had sent no rows yet

**How it showed.** Its developer found it, while checking what [the fix for long results](restarts_in_turn_fail_a_long_result.md) had left. Six workers were stopped and started in turn under a slow aggregate, which got `58000` after 30 s.
A tester of that fix met it too, with an unsorted result that was read slowly: one delivery took more than 16 restarts.

**Cause.** The bounds on failures, lost outputs and tries began anew only with a whole delivery of rows.

**Fix.** They also begin anew when the catalog shows that a worker which had failed the query is back as a new process (`scheduler/src/supervisor/query/recovery.rs`).
Failures that no restart explains, as with starved workers, are bounded as before.

**Test.** `simulation/tests/restarts.rs` has both kinds. The six workers' query now outlives 24 restarts, which takes too long for a test.

**Cost.** Under restarts that never end, a query runs until its timeout.

**Left.** Pauses and cuts still add up, as a shortage of CPU does. Workers that end without warning count as deaths, and four under one unfinished part still [end the query](../../docs/guarantees.md#resources): it cannot be told from one that kills them. That took 12 kills of six workers.
`test_a_long_query_outlives_four_kills_in_turn`, in `faults/test_recovery.py`, is expected to fail.
