# A read replica became a voter without the pinned versions

**How it showed.** The voters of a replicated table were replaced in turn, by workers that had read it. A `REPEATABLE READ` transaction then got `58000` if they had been killed,
and `40001` with no rival if they had been drained.

**Cause.** A learner that held the newest head had nothing to fetch. A read replica has that head alone, without older ones or the records of their commits.

**Fix.** A learner has caught up only once it has asked a peer for all that it keeps, or has records down to the watermark already (`storage/src/learner.rs`).
If no peer gives that history, it is promoted without.

**Test.** `faults/test_old_pins.py`.

**Cost.** One more exchange of links for a learner that held the head, which collects no garbage of that bucket meanwhile. No format or message has changed.
