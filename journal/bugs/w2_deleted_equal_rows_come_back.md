# Deleted rows came back in a table without a key (w2, f1)

**How it showed.** Two outside tests found it apart at 0.2.0: one of large writes (w2), and one that checks a record of clients (f1).
400,000 rows were loaded twice, and a `DELETE` left 740,002. Seconds later a snapshot had 760,167, and so had the table after a restart.
The next seal made that last. An `UPDATE` doubled rows in the same way.

**Cause.** Tombstones of wide rows are digests, beside a few columns that narrow a search. Each segment chooses those columns for itself, so
a merge of two segments can have one digest twice, with different NULLs beside it. A lookup found rows by the digest, but chained equal
tombstones by all columns, and so spent only one of the two. A merge takes its bitmaps over from its sources, which hid this until
the head was derived again.

**Fix.** A segment has one `Probe`, whose identity is the digest if there is one. The other columns only narrow. What is stored has not
changed, so merged segments of 0.2.0 now read right. Two guards make the kind show:

- Before a merge is stored, its tombstones are looked up in their targets. If one finds no row of its own, the merge is given up.
- A committed tombstone of a table without a key that finds no row is logged as an error, and counted in `berth_stray_tombstones_total`.

**What was not done.** Refusing a head with such a tombstone looked stricter, and is wrong. If a user has deleted again a row that came
back, it is the replica with the right rows that has the stray tombstone, and a table of 0.2.0 would never open again.

**Elsewhere.** The checks of conflicts, joined records and the differences for a change of layout use the same probe now. Widening a column changes no digest.

**Test.** `crates/storage/tests/changes/afresh.rs` compares each replica's memory with a fresh start from a copy of its disk, after every step that writes.
`tests/test_equal_rows.py` has the statements.

**Cost.** A merge in a table without a key looks its tombstones up once more. Tables with a key pay nothing. No format changes.
