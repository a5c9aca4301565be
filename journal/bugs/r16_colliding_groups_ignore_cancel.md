# A GROUP BY of chosen keys ignored its cancel

**How it showed.** With 262,144 pairs of bigints that all had one hash, the instance lived on for 20 s after its cancel.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The hash was fixed, and the table grows in one step, which for such keys takes time by their square.

**Fix.** The hashes of groups and of joins start from `hash::seed`, which each process draws. Groups are numbered in the order in which they are first seen, so no
result depends on it.

**Test.** `test_groups_that_collide_in_an_unseeded_hash_are_counted_like_others` in `tests/faults/test_chosen_input.py`, and the unit test in `key_table.rs`.

**Cost.** One XOR for each row of a join.

**What failed.** Keys that are not packed are grouped by DataFusion, whose seed is fixed and cannot be set. All decimals with one certain upper half have the hash zero there:
100,000 took 19 s, against 0.03 s. They are now masked with the process's seed on their way in and out, which costs a copy of each batch's keys.

**Left.** Floats, text of over 44 bytes, and decimals inside arrays still meet that hash as they are. We did not build such keys that collide.
