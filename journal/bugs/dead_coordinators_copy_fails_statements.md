# A coordinator that died in a slow copy of the catalog failed another's statements

**How it showed.** It was a known issue, from an outside test of the keepers: `58000` on the coordinator that was left. Nothing was lost.

**Cause.** Statements waited for 5 s after the dead coordinator's last [note](j7_slow_repair_is_begun_again.md). But the other left the repair to it for 2 s plus twice as long as its own last repair, so for up to 22 s.

**Fix.** From feature version 7 on, a slow repair says so, and that wait is 2.5 s at most. Statements wait for 5 s after the note has lapsed, and then for the repair that takes over.

**Test.** `test_statements_wait_for_the_heir_of_a_coordinator_that_dies_in_a_slow_copy`. The simulation has none of a coordinator's waits.

**Cost.** If no repair can take over, `58000` comes 3 s later.
