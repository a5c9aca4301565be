# One neighbour's memory failed a result that was under way, or a long request

**How it showed.** Its developer found it, while checking what [the fix for merges](merges_are_charged_to_nobody.md) had left. One user held cursors and prepared statements, within its half of a coordinator of 256 MiB.
Another, who had one cursor open, got `53000` at once for its later rows, for a text of 1 MiB and for a parameter as long.

**Cause.** The only way to wait was to start the query anew. That cannot be done after its first rows, or before its text is read.

**The fix that failed.** These charges were made to wait where they are, for up to 20 s. A tester of that fix found two bugs in it, both worse than an explicit `53000`:

- A request that waited while it was being read heard no cancel, timeout or disconnect. An `INSERT` that was cancelled after 1 s committed after 5 s, and a client that had left kept its cursor and its transaction for 20 s.
- A request or a reply is charged bit by bit, and kept its part while it waited for the rest. Six users who each sent 12 MiB waited for each other for 20 s, and so did a bystander. Four replies of 30 MB over HTTP did the same.

**Undone,** all of it. A wait must hear a cancel, a timeout and a disconnect, and must hold nothing that others wait for. Some of these waits did listen, but nearly all held a request's text, a result's buffers or its pages meanwhile.
The wait that is left is that of a query that has sent no rows, which starts anew.

**Test.** In `faults/test_hostile_clients.py`, `test_a_request_that_is_crowded_out_does_not_outlive_its_end` and `test_users_who_each_hold_a_part_do_not_wait_for_each_other` fail with those waits.
The three first cases, and a load, are there as known bugs.

**Left.** The bug itself, until [the second fix](f23_no_wait_for_a_coordinators_memory.md). A request could be charged whole, by the length in its header, before any of it is read. A result has no known length, so only one holder at a time could be let wait.
