# A burst was shed while it drained

**Found by** a model of the gate, after a test of 150 shuffles had failed on a slow host.

**How it showed.** Queries got `53000` seconds after their burst had ended.

**Cause.** Shedding began on any tick at which the queue was long and had grown, if only by one query.

**Fix.** The queue must pass its peak by 5% (`scheduler/src/admission/surge.rs`). [The options](../overload.md#stalls-cheap-answers-and-bursts) have the figures.

**Test.** `nor_while_a_burst_drains`, in `simulation/tests/overload.rs`. Of 100 seeds, 63 lost pages after two seconds at four times the capacity, and now none.

**Cost.** None that the simulation shows.
