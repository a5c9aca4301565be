# Cursors and portals outlived `ROLLBACK TO`

**How it showed.** They gave the rows that had been rolled back. A portal read the version of its first Execute, so asyncpg's cursor lacked
rows that were deleted after it was opened. An error closed even the cursors from before the savepoint.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Nothing recorded when a cursor or a portal was opened, and Bind started nothing.

**Fix.** Savepoints are numbered, and an error or a `ROLLBACK TO` closes what came after the last one. A named portal's query starts at
Bind, unless it reads only system tables.

**Test.** In `tests/clients/test_outcomes.py`, `test_rollback_to_closes_just_the_cursors_and_portals_that_came_later`.

**Cost.** A named portal counts among a session's 32 running ones from its Bind.
