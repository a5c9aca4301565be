# 40001 with nobody to conflict with

**How it showed.** The first block that inserted a key after a coordinator's start failed. So did the `EXECUTE` of an `UPDATE`
that lost a race, and a large transaction that updated a row and lasted 20 s beside a feed.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Private links looked for their writer in a version from before it registered. `EXECUTE` was not among the statements
that are run again. And a large transaction let go of the version that its keys are checked against.

**Fix.** A version that is older than the writer says nothing of its fence. `EXECUTE` is run again. The oldest version that was
read stays pinned until the commit.

**Test.** `tests/test_ddl_conflicts.py`: the last two. `tests/test_changes.py`:
`test_a_large_block_keeps_what_it_read_beside_later_commits`.

**Cost.** None but the pin.
