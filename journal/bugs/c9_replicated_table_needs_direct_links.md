# Workers that could not reach each other could not read a replicated table

**How it showed.** Shuffles went through the coordinator, but a join with a replicated table that had had a commit gave `58000` after 40 s.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A worker fetched replicas only from its peers directly.

**Fix.** All four calls by which workers copy replicas go through a coordinator when the peer has been silent for 600 ms (`replication/src/peers.rs`). So repairs and seals go on too.

**Test.** `faults/test_delays.py`.

**Cost.** Calls 92 to 95 are new. A coordinator of an earlier build declines them, and the worker then waits for its peer as before. During such a partition a coordinator's link carries repairs, 32 pages at a time.
