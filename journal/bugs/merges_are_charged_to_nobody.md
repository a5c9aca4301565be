# One user's merges filled a coordinator, and others were refused at once

**How it showed.** [The check from outside](../outside-check.md#the-fifth-repeat) found it. A reader sent five queries that each select many values of 60 MB, and 0.2 s later a small query of the admin's got `53000`, after 37 ms.

**Cause.** A query without tables runs on its coordinator, as a merge. Each merge could take half of the memory, and none was charged to its user. Neither was a slow planner.
And only workers let a query wait for memory: on a coordinator, any charge that did not fit was refused.

**Fix.** A merge's pool lies within its user's (`exec/src/memory`), and a planner's memory beyond the quick budget is charged there too. Users who hold over a 32nd of what all share leave its last eighth to the others.
A query that is crowded out before its first rows gives back all that it holds, pauses, and starts again, for up to 20 s (`coordinator/src/query.rs`).

**Test.** `faults/test_hostile_clients.py`: five such queries held 159 of the 160 MiB that users share, and a large query was refused beside two users' prepared statements. `exec/src/memory/mod.rs` has the limits.

**Cost.** A merge may have three eighths of `memory`, as the documents say of any statement, where it had half. A query that waits does its work again at each try, about 15 times in 20 s, and each is in `system.queries`.

**Left.** A result whose first rows have gone out does not wait, and neither does the text of a request: [a fix was undone](a_neighbour_fails_a_result_under_way.md). A merge's batches in transit are charged to the node alone.
