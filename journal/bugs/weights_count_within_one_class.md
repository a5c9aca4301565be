# Weights counted only among queries of one class of cost

**How it showed.** The CI found it, after [the first fix](resource_groups_ignore_weights.md). Groups of weights 4 and 1 got about 3 to 1, and in about one run of ten 1.5 to 1.

**Cause.** Each class has its own ceiling, and a group that waited in one left all the room in another to its rival. The test's query costs 28 to 39 ms, and the light class ends at 30, so its class came and went with its learned cost.
Where one group's queries are always just light and the other's are not, a simulation gave 0.5 to 1. Besides, the next query went to the group that had least *before* it, which rounds in favour of a small weight: 17 places were shared 13 to 4.

**Fix.** While a group waits in the light or the normal class, those that are further above their weights start no more in any class, beyond their part of the lowest ceiling. Where another group waits, queries pass the pacer by,
so that the queue sees them. Half of the next query counts in the comparison (`scheduler/src/admission/capacity.rs`).

**Test.** `admission/mod.rs`, with costs on both sides of the limit: 0.5, 1.9, 3.6 and 3.2 to 1 before, and 3.9 to 4.3 after. `capacity.rs` shows that lookups still start.
`test_resource_groups.py` has its load and its bound, and is no longer marked as a race. Ten runs of an unoptimised build gave 163 to 167 of 200 answers, where the weights mean 160.
There its query is always in the normal class, so ten more had two thirds of the rows, and gave 159 to 167.

**Cost.** A group that is over its share may now wait though its own class has room. A cluster without groups is scheduled as before.

**Left.** Shares are of whole queries in flight, so 17 places are shared 14 to 3. Heavy queries give way to cheaper ones of any group.
