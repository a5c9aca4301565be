# An accepted loss can keep part of a transaction (open)

**How it showed.** The manual admits it. A table in `tables_with_later_rows` may have part of a lost transaction, and a repeated load may double rows.

**Cause.** Workers have merged the lost commits with earlier rows. Only the lost log said which commits won, which buckets each wrote, and under which
label.

**What else was weighed.** Going back is impossible: a merged segment does not say which commit a row came with, and deleted rows are gone. Going
forward is a guess: a bucket's top link looks the same whether its commit won or not, and a merged link elsewhere names only its last commit. Refusing
the table would lose the earlier rows too. Workers would have to store every commit's name and label, which is one more copy of the log whose every
copy was lost.

Refusing every label that the table does not know would stop each feed, since a new label looks the same as a lost one.

Two histories show that nothing which survives can decide. In one the lost commit is a `COPY` of a row under the label `monday`, and in the other an `INSERT` of that row.
Every disk ends up with the same rows and no label. A `COPY` under `monday` must then store nothing in the first, and a row in the second.

**Fix.** Where a snapshot has the kept rows, [those now come back](o12_accepted_loss_erases_an_earlier_snapshot.md).
`RESUME` repeats by itself, with nobody to check the table first, and it doubled a part that its table had kept and its list had not. It now gets `42710` if either has later rows, until the list is mended. At first a list that the load made anew, after the loss had taken it, passed for mended. That costs one such mending even where both kept all.

**Test.** `tests/test_repeats_after_a_loss.py` has `RESUME`, and the two open cases, which are expected to fail.
