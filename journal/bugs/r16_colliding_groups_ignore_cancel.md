# A GROUP BY of chosen keys ignored its cancel

**How it showed.** With 262,144 pairs of bigints that all had one hash, the instance lived on for 20 s after its cancel.

**Cause.** The hash was fixed, and the table grows in one step, which for such keys takes time by their square.

**Fix.** The hashes of groups and of joins start from `hash::seed`, which each process draws. Groups are numbered in the order in which they are first seen, so no
result depends on it.

**Test.** `test_groups_that_collide_in_an_unseeded_hash_are_counted_like_others` in `tests/faults/test_chosen_input.py`, and the unit test in `key_table.rs`.

**Cost.** One XOR for each row of a join.

**Left.** Keys that are not packed (floats, decimals, text of over 44 bytes) are grouped by DataFusion, whose seed is fixed and cannot be set. We did not build keys that
collide there.
