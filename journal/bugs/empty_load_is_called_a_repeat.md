# A first load of no rows was reported as a repeat

**Found by** a user's trial, with an export that had written only its header.

**How it showed.** `berth load` said that nothing new was loaded, just as for a repeat.

**Cause.** It went by the count of rows.

**Fix.** It goes by the server's notice. The whole file then gets `42710` under that label, where it was skipped.

**Test.** `tests/test_same_loads.py`.

**Cost.** None.
