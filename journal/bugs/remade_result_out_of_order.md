# A sorted result that was made again came out of order

**How it showed.** A cursor over `WHERE random() > 0.00002 ORDER BY n` lost its worker, and went on with no error. But a row that belonged among those already sent came after them.

**Cause.** The coordinator checked that the second making had every row that the client had, and then sent all the others. One that the first making lacked may sort anywhere.

**Fix.** A new row that comes before the last repeat must have the sort keys of the last row that was sent, or the query fails with `58000`.
The planner says where the keys are, and waives the check if every making sorts the same rows by the same keys (`planner/src/tree/ties.rs`).

**Test.** `faults/test_results.py`.

**Cost.** A result whose rows or keys may differ, and which does not show its keys, now fails if ties come in another order around the last row that was sent.

**What failed.** Demanding the very same sequence was dropped on paper: shuffled ties arrive as they please.
