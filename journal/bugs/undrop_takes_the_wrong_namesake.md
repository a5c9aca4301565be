# `UNDROP` took the wrong one of two namesakes

**How it showed.** One transaction dropped two tables of one name. `UNDROP` brought back the one that was made last, and not the one that was dropped last.

**Cause.** The bin was ordered by the version of the drop, and then by id.

**Fix.** Each table is numbered as it enters the bin.

**Test.** `test_undrop_brings_back_the_namesake_that_a_transaction_dropped_last`.

**Cost.** The order also decides which table a full bin loses, on which all coordinators must agree. So it needs feature version 4.
