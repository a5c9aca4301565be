# With one worker away, one table stopped the upkeep of all

**How it showed.** 2,048 seals of a table with two replicas could not end, and no other table was sealed. A table with a replica on every worker kept a lost one from being replaced for any.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Every seal that had begun took a place. The workers needed were those of the widest table.

**Fix.** A seal whose bucket lacks a quorum is not begun. Such a seal, or one that keeps failing, takes no place, and messages have a bound of their own. A change that
the catalog refuses for one table no longer ends the round. A worker is given up if any group that it holds can do without it.

**Test.** `faults/test_repair.py`.

**Cost.** A table that is made after a worker was given up has at most as many replicas as workers are left, until there are more.
