# A load was stored again beside rows that SQL had just put back

**Found by** a review of what commits rely on, and then a reproduction from outside.

**How it showed.** After a restore, a refill on one coordinator and a repeat on another both committed.

**Cause.** The repeat was judged once, on a cached catalog.

**Fix.** The verdict is a premise of the commit. So is, for each part of a `RESUME`, that the table still lacks the parts whose files it loads again.

**Test.** `tests/test_proofs_of_repeats.py`.

**Cost.** A lookup of the label for each compare-and-swap, in place of the one for other roles.
