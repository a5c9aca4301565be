# Restarts in turn failed a long result that was making progress

**How it showed.** A tester of the core found it. A sorted result was read steadily while workers restarted one at a time, and got `58000` at the 13th to 16th restart, or at the third zone.

**Cause.** The bounds that end a query which cannot finish counted over its whole life: 16 lost outputs, 12 tries of one assignment, and one zone's outage.

**Fix.** They count from the last delivery of new rows (`scheduler/src/supervisor/query/recovery.rs`). A replay is no such delivery, and a result has only so many, so every query still ends.

**Test.** `faults/test_results.py` reads through 20 restarts.

**Cost.** None.

**Left.** A query that gives no rows while it loses 16 workers' outputs still got `58000`. That was [mended next](restarts_fail_a_query_without_rows.md).
