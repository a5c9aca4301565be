# Two running workers took one name from each other

**How it showed.** Both were healthy, and the catalog named the other's address and disk after each heartbeat. Nothing told the operator.

**Cause.** A heartbeat from another address was always taken for a replacement.

**Fix.** The coordinator first probes the worker on record, and refuses the newcomer if that one answers (`controller/src/heartbeat.rs`). The newcomer logs why, is not
healthy, and keeps trying. So does [a worker that was replaced](replaced_worker_takes_its_name_back.md) while it was paused.

**Test.** `test_a_second_worker_of_one_name_waits_until_the_first_is_gone`.

**Cost.** A replacement at another address joins up to 1 s later. Coordinators that can each call only one of the two still let both in by turns.
