# Open: a keeper that moves back is taken for its own predecessor

**How it showed.** An outside test started a keeper at a new address, cut the power before its copy of the catalog had arrived, and started it at its first address. Statements got `58000`. 0.2.0 answers. Nothing is lost.

**Cause, as read.** Its disk seats it at this address and the best term elsewhere, which is just how `pass_over_predecessors` knows a replaced worker.

**Why it is open.** A real predecessor that counts can lose a confirmed commit. By the code, it should count again at the address that it had moved to. That was not tried.

**Test.** None: the power cut meets the copy only by timing.
