# A cursor WITH HOLD got 58000 after its own large COMMIT

**How it showed.** A transaction wrote over 1 MiB, declared the cursor over that table, and committed. Some seconds later, the rows that
had not been made ahead gave `58000`, with every node well. A tester of the core found it.

**Cause.** The cursor reads private heads, which workers keep while their commit is above the fence. A large transaction commits under
that very id, and raised the fence past it.

**Fix.** A commit that a view still shares leaves the fence at itself. The fence moves on after the last view, as after an abort.

**Test.** `test_a_cursor_with_hold_keeps_the_rows_of_its_own_commit` in `tests/test_large_transactions.py`.

**Cost.** One more small change in the catalog for such a commit.
