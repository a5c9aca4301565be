# Jobs beside dashboards overgrew small workers, and nothing finished

**Found by** the main job at its real size, beside jobs and analysts.

**How it showed.** At four pages a second, which need 40% of the cores, over half of the pages got `53000`, and no job finished.

**Cause.** A worker's own state and the buffers of waiting jobs took the process past its limits. It then refused memory to every query of over 5 MB.
The jobs stood still, and the versions that they pinned made the state grow. [The journal](../collapse.md) has the proof.

**Fix.** The cache shrinks to pay for the state, buffers keep to their share's part, and batch work that only waits for a core keeps its slot.

**Tests.** `the_cache_pays_for_the_workers_state_but_keeps_a_quarter`, `the_buffers_of_waiting_jobs_leave_a_dashboard_its_memory` and
`one_that_is_only_kept_from_the_cores_keeps_it` hold the three rules. Only the benchmark shows the whole loop.
