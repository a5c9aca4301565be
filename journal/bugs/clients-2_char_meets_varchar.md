# A submitted join of a CHAR and a VARCHAR lost rows

**How it showed.** Co-located tables, or a `split`, gave a third of the rows if the `VARCHAR` ended in a space.
An outside test of clients and plans found it at c10d57bf.

**Cause.** The check of padding skipped pairs of tables, and never saw a split.

**Fix.** Such a column is left out of a split. Co-located tables are refused if a join compares the `VARCHAR` key without its spaces: no exchange may be added, so no right answer is possible.

**Test.** `plans/test_equal_keys.py`.

**Cost.** None.

**What failed.** Refusing every such pair would refuse unions and comparisons as text, which are right.
