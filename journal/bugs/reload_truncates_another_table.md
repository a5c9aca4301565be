# A repeated label truncated another table a second time

**How it showed.** A job loaded `t` and truncated `u`. After `t` was restored, its repeat removed the rows that `u` had got since. An outside check of the clients' record found it. It came with the fix of o7.

**Cause.** A reload was held only to the tables that got rows.

**Fix.** Tables that it drops, replaces, alters or expires count too, so it gets `42710` unless they were restored alike.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** None.
