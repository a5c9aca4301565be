# CPU time told a hidden value

**How it showed.** The hidden pay was 5000. `system.queries.cpu_ms` was 24 for `amount > 4999`, and 0.05 for `amount > 5000`.
It was a known limit, and an outside test showed it at c10d57bf.

**Cause.** A scan skips rows by the query's comparisons before it tests the policy, and a role saw what its queries cost.

**Fix.** Where a policy or a view hides rows, only admins see a query's CPU time and instances: in `system.queries`, `system.dashboards`, the advice and the console. The history keeps none.

**Still open.** A client can time its own queries. To close that, no comparison of a user's could skip a bucket, a partition or a row group under a policy, so each dashboard would read its whole table. PostgreSQL's indexes tell as much. `test_the_work_of_a_query_tells_of_no_hidden_value` shows it.

**Test.** `tests/test_side_doors.py`.

**Cost.** The history has no CPU time of such queries, even for admins.
