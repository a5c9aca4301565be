# Loads lay outside a coordinator's memory, and idle ones held up others

**How it showed.** Large changes took a coordinator with a `memory` of 768 MiB to 3,188. The check from outside was then changed to allow for `load-memory`.
And thirteen idle transactions held all of that, so that another user waited 57 s.

**Cause.** `load-memory` was a second budget, whose default came from the machine's size. A load looked at its fair share only when it was given rows,
so the first kept a third, the second a sixth, and so on.

**Fix.** `load-memory` is a part of `memory`: an eighth by default and a sixth at most. Twice that is set aside, since encoding copies the rows. A larger setting is lowered
with a warning, so old settings files start. The check's bound is what it was. Each load has a task that flushes its buffer once that is over the share of the moment.

**Test.** `test_a_large_load` and `test_idle_loads_hold_up_nobody` in `faults/test_coordinator_memory.py`.

**Cost.** Under a `memory` of 24 GiB, loads have smaller buffers by default and so make smaller segments: 0.9 GiB in place of 2 on a machine of 16.
