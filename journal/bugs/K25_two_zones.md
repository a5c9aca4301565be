# With two zones, one worker that is down fails commits (K25): no fix is safe

**How it showed.** It is the cost of [a quorum in two zones](c5_one_zone_holds_a_quorum.md).

**Why it stays.** Take workers a1 and a2 in one zone, and b1 in the other.

1. b1 stops.
2. A client commits. Only a1 and a2 can have its rows.
3. The first zone loses its disks, and b1 comes back.

If step 2 is confirmed, the loss of one zone has lost a confirmed commit. Nobody knows at step 2 whether step 3 will follow, so it must fail.

**What was weighed,** for a second zone that has more workers:

- Four replicas by default. They keep both promises, but take a third more disk. A cluster of four could then neither drain nor replace a worker, which it can today. `replicas = 4` is there for those who want it.
- A stand-in that takes only the new commit. It could check no key and prove no head without the rest of the bucket. Giving it all of that is a replacement, which comes after `replace-after`.

**Test.** `tests/faults/test_delays.py` has steps 1 and 2, and is expected to fail.
