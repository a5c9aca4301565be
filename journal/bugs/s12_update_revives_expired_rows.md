# An UPDATE brought expired rows back

**How it showed.** A block moved a row of a table with a key to a later partition. The row expired before the block committed, and was then back for good.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The check for conflicts left expiries out, since they have no keys to look up.

**Fix.** It is a conflict if an expiry that the statement did not see covers one of its tombstones. Every key has the partition column.

**Test.** `test_a_block_brings_back_no_row_that_has_expired_since_it_read_it`, which also has a block that the expiry does not concern.

**Cost.** One column of the tombstones is read for each such expiry.
