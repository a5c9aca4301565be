# A deposed copy of an embedded catalog answered while it reached no keeper

**How it showed.** A coordinator hung, and a copy of it confirmed a change. The first woke, reached no worker, and answered without the change. It was a known issue.

**Cause.** It took the keepers' silence for their outage, and answered from what it had.

**Fix.** It answers only within a second of a keeper's word (`standing` in `keepers/src/outage.rs`). A copy takes over from every keeper, so one that has kept running is enough, or any half. It still waits for half if they answer.

**What failed.** Seed 27 broke the first attempt. The coordinator's own unfinished repair had changed the keepers, and the copy took over only from the new ones. So one keeper is enough only if no later ballot was claimed here, and none counts that has seen another list.
Refusing heartbeats too left workers whose disks had all failed out of service for good, so those are still answered.

**Test.** `copies_of_an_embedded_store_confirm_one_history` in the simulation. `test_a_deposed_copy_that_reaches_no_keeper_gives_no_stale_answer`.

**Cost.** Availability. With every keeper down, an embedded catalog gives `58000` for listings, cached results and roles' logins too. `system.workers` and the users of `users.toml` still work.

**Left.** The first copy may be cut off together with a keeper that was replaced during the takeover. It sees just what it would if the other two workers had died, and a query that needs only one replica must be answered then.
`test_a_deposed_copy_that_reaches_only_a_replaced_keeper_gives_no_stale_answer` shows that, as a known bug.
