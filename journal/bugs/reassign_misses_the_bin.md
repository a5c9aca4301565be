# REASSIGN OWNED left the recycle bin with the old owner

**How it showed.** A role whose tables had been reassigned could bring back one that it had dropped, and read it. An outside test of rights noted it.

**Cause.** The statement listed only the tables that have names.

**Fix.** It gives the recycled ones their new owner too.

**Elsewhere.** A table that only a snapshot still has keeps its last owner, until that role is dropped.

**Test.** `test_reassign_owned_reaches_the_recycle_bin` in `test_roles.py`.

**Cost.** None.
