# A restore did not concern a load that had been renamed into place

**Found by** a reproduction from outside, after reading the code.

**How it showed.** A job loaded a new table and renamed it in a later transaction. After a restore of that name its repeat was skipped, so the job put an empty table in place.

**Cause.** A label knew only the names that its own commit left.

**Fix.** A rename adds the new name to the labels of its table. A table that is restored from one that never had a load's name no longer passes for holding it.

**Test.** `tests/test_proofs_of_repeats.py`.

**Cost.** A rename goes through the kinds of all labels, which are a few for each 2,048.
