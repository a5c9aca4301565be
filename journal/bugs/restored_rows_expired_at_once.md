# A restored table's old rows expired at once

**Found by** a check of clients' requests against the promises. The manual admitted it.

**How it showed.** A restore succeeded, and seconds later the rows that it was made for were gone. A restore from a backup gave a notice, and one from a snapshot none.

**Cause.** The table kept its `retention`.

**Fix.** A table whose restored rows would expire comes back without a retention, from a backup or a snapshot, in place too. A notice has the statement that sets it again. Expiry and restores use one test of what is overdue.
A refusal would stop the restore of a whole cluster for one table. A longer retention would only put the loss off. A suspended one needs a new stored state.

**Test.** `test_restored_rows_that_are_past_their_retention_stay_until_it_is_set_again` in `tests/test_restore.py`, and `test_a_table_keeps_its_retention_through_a_restore_only_if_no_row_would_expire` in `tests/test_named_snapshots.py`.

**Cost.** Such a table grows until its owner acts.
