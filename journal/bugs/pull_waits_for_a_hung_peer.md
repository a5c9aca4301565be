# A worker waited 30 s for a peer whose disk hung

**How it showed.** An outside test of disks found it. Joins with a replicated table took 10 to 30 s on sound workers.

**Cause.** The peer describes its heads from memory, and each call for bytes had 30 s.

**Fix.** If a query or a commit waits, and there is another peer, the first round's calls have 4 s. Later rounds have the full time, so slow peers still serve.

**What else was weighed.** The peer could give up its own reads, but it does not know whether it has the only copy.

**Test.** `crates/replication/tests/peers/hung.rs`.

**Cost.** If every peer needs over 4 s for a page, such a pull wastes one round.
