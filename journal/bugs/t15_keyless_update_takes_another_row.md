# An UPDATE without a key took an equal row that was inserted since

**How it showed.** A block updated a row. Another session updated it too, and inserted one with the old values. The block committed, and the outcome
was that of no serial order.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Tombstones named the head that they had read only in a table with a key. Without one, any equal row satisfied them.

**Fix.** They name it in every table. It is a conflict if a later commit has deleted an equal row, and such a row was live at that head: rows that a
transaction added itself are nobody else's. A transaction also keeps its oldest read pinned until it ends, or the replicas would forget those commits.

**Test.** `test_changes.py` has the conflict, the rows that are none, and a large block beside later commits. The model in
`crates/storage/tests/changes` now has the rule.

**Cost.** It takes effect at feature version 3, since earlier workers could not check it. As with a key, a transaction now gets `40001` if most of a
bucket's voters have been refilled since its read. A block that has changed rows holds the watermark back until it ends.
