# Links to queries died with their coordinator

**How it showed.** After a restart, the console denied a query that the history had. An outside trial of the console found it at c10d57bf.

**Cause.** It asked only the coordinators' memory.

**Fix.** A query's page falls back to `system.query_history`. The list is still of what coordinators remember, and points to the history when it is empty.

**Test.** `tests/test_console_truth.py`.

**Cost.** One query of the history for each such link.
