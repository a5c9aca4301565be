# An open transaction held up repair

**How it showed.** Moves to new workers waited for a load. A worker died, and its buckets that had such a move were not repaired.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A bucket has one move at a time, and the one that came first was kept. A dead worker that an operator had drained did not count as lost.

**Fix.** Repairs are planned first, by themselves. Any other move of a bucket with a lost voter is called off, and so is the adding of a replica. A drained worker that
misses its probes is lost.

**Test.** `faults/test_repair.py`; the controller's `simulation.rs`; `moves.rs`.

**Cost.** The learner of a move that is called off may have fetched the bucket for nothing.

**What failed.** Promoting the held move was dropped on paper: the load would lose a second voter.
