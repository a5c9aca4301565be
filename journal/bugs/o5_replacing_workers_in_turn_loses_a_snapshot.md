# Replacing workers in turn lost a snapshot

**How it showed.** An outside test of the operator's tools found it at 0.2.0. Each worker got an empty disk once the one before was healthy and
nothing lagged, as the manual says.

**Cause.** What only snapshots have counted in one metric, and in none of the checks that the manual names.

**Fix.** Such a head counts in a starting worker's health, in `berth_replicas_lagging` and in `system.replicas`, until it is synced. That table also
lists a dropped or truncated table while it lags.

**Test.** `tests/faults/test_snapshot_repair.py`.

**Cost.** A new worker is healthy later, by the time that the snapshots' files take.
