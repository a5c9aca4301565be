# Cheap answers switched the gate off

**Found by** a reproduction from outside, after reading the gate.

**How it showed.** After five seconds of kept results, a role's next overload was neither held nor shed, and almost no page was in time.

**Cause.** The gate took a rate of answers under a third of its recent best for a fault, whatever each answer had cost.

**Fix.** It remembers no best. A queue is stalled if its older half has had no answer for two thirds of the goal. Kept results that never queued do not count toward its rate (`scheduler/src/admission/gate.rs`).
[The options](../overload.md#stalls-cheap-answers-and-bursts) include refusing by the wait alone, which failed.

**Tests.** `nor_do_cheap_answers_before_an_overload`, in `simulation/tests/overload.rs`.

**Cost.** A fault that only slows the cluster, to under a third, is now shed as an overload at once. It was waited out for about a minute.
