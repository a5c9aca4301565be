# Pauses of one worker after another ended a query

**How it showed.** The 17th lost output gave `58000`, though only one worker was away at a time. It was a known issue.

**Cause.** That bound is for starved clusters, where retries add to the load. Only a restart explained a loss.

**Fix.** The return of a worker does too, if all other zones answered when it failed the query, and it had been silent for as long as a lease lasts. Starved workers are late together.

**What failed.** At first any return counted. On a network that keeps breaking connections, workers return all the time, and 30 of 500 simulated clusters had a query that never ended.
With returns after 2 s or more, 25 of 3,000 still did.

**Test.** `crates/simulation/tests/restarts.rs`. It was not tried on real nodes.

**Cost.** A query whose one worker keeps pausing goes on until its timeout.
