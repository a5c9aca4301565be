# During an upgrade, one dead worker failed all queries of a new coordinator

**How it showed.** The coordinator's build had one zone. With a worker of it dead, it stayed healthy and gave `58000`, though another could answer.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** It stood aside by the builds that workers last ran, dead or not.

**Fix.** It counts only its own workers that are not down, and stands aside if those of another coordinator's build that answer a probe have every bucket.

**Test.** `test_a_coordinator_whose_builds_worker_has_died_sends_clients_to_another`.

**Cost.** Such a coordinator probes the other build's workers five times a second. Queries still fail until the worker counts as down.
