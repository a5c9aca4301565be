# The commit of a long transaction took memory by the square of its length

**How it showed.** It was found by reading the code, while [its statements](m20_transaction_beside_a_feed.md) were mended.

**Cause.** Each of a commit's n tombstones got a list of its own of the commits that it had not seen, of which a feed has made about n.

**Fix.** They share one list, of which each takes a beginning.

**What is left.** Each tombstone is still compared with each of those commits, once, at the commit.

**Test.** None measures this memory. `crates/storage/tests/changes` checks the verdicts against a model.

**Cost.** None.
