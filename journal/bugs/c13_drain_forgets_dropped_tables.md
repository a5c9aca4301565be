# `DRAIN WORKER` overlooked dropped tables

**How it showed.** With three workers and only a dropped table, a drain was accepted and never ended.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The workers needed were counted over visible tables.

**Fix.** They are counted over every group whose rows must move: drafts and dropped tables too. The check also holds for a worker that was given up, which a drain would keep
from coming back.

**Test.** `faults/test_repair.py`.

**Cost.** None.
