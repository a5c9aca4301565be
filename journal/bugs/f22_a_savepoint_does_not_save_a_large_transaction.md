# A savepoint did not save a large transaction (f22, K32)

**How it showed.** After over 1 MiB, an error while rows were being stored ended the transaction, and `ROLLBACK TO` repeated the error. It got `0A000` if rows had come since the savepoint. A driver that makes savepoints by itself, as JDBC does with `autosave=always`, hid that, and its `commit()` returned with nothing stored. It was a known issue, and outside tests of clients showed the loss at c10d57bf.

**Cause.** Any error or dropped future threw the whole bulk load away. A load also joined the rows of several statements into one segment, and a private head was named by its count of segments alone, so rows that had been read could not be replaced by others.

**Fix.** `ROLLBACK TO` works at any size, by the code that also undoes a statement (`writer/src/transaction/rollback.rs`).

- A load keeps its buffer until it is encoded, and the segments of a failed flush until they are staged.
- No segment has rows from both sides of a savepoint that is still held.
- Undoing rows that were read moves the private heads to a new *branch*, a number in their low bits.
- If a savepoint is lost all the same, `COMMIT` is an error, and not the tag `ROLLBACK`.

**What else was weighed.** A new commit id for each branch would orphan what is staged. Hashing the branch into the head would keep a worker from telling private heads from commits, which it must when a loss is accepted.

**What failed on the way.** At first, a transaction that was carried over to a new layout forgot its savepoints, so a rollback could take earlier rows along. An outside test of the fix pointed there, before any release.

**Elsewhere.** The 1,001st `SAVEPOINT` failed, and a driver's `ROLLBACK TO` then went to the last one of that name, which undid a statement that had succeeded. That now loses the savepoints, as the time limit of `REPEATABLE READ` does, and `COMMIT` says so.

**Test.** `tests/test_large_savepoints.py`, and `test_rollback_to_goes_on_after_a_timeout_while_rows_are_staged`.

**Cost.** Branches need feature version 7. After such a rollback, the next read links all of the transaction's segments again. Savepoints that are never released make more, smaller segments.
