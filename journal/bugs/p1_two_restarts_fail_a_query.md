# Two restarts in turn failed a harmless query

**How it showed.** One worker was killed and came back, and then another was killed. A long query got `58000`, as the likely killer.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Any two deaths were held against a query, however far apart.

**Fix.** A death counts only until the work that met it has succeeded. The query is given up if a worker dies while an earlier one is still away, or if one partition has met four deaths.
It waits a second, and sends no retry, for the coordinator to notice that the earlier worker is back.

**Test.** `faults/test_delays.py`; `faults/test_costly_queries.py` for both signs. The audit excuses only those.

**Cost.** A query that kills so slowly that each worker is back in time now ends four processes in turn, and not two.

**What failed.** How long after its start an attempt dies is no evidence: kills at a steady pace look the same. Nor can a retry's ancestors be counted, since a stage that starts again has none.
