# Making a join yield

## The problem

A worker shares its threads between queries, and must free a cancelled one within a second. Both need a running body to
return from `poll` often. DataFusion yields where it reads an input. But its hash and nested-loop joins loop inside one
call until they have a batch to give. With 3 million rows on the build side and a filter that passes nothing, one
probe batch is 25 billion pairs. A semi or anti join on a repeated key does the same without any filter.

This is about the joins that were left to DataFusion, [which now runs none](one-executor.md). [Ours](own-operators.md) yield after a bounded number of comparisons.

## Options

Only the last was built. The others fail on paper.

- **Smaller probe batches, sized by the time of the last.** A run of rows without matches makes the size grow, and then
  one hot key takes minutes.
- **Lift the filter out of the join.** That is only right for inner joins.
- **Check the cancellation token in the filter.** That cancels, but never gives the thread to another query.
- **Fail on purpose, and poll again.** Both joins evaluate their filter before they change any state. So the filter is
  wrapped in a check that fails with a private error once the 2 ms turn is over, and the stream above the join swallows
  that error, yields, and polls again. The first check after a pause always passes, so every turn gets further.

DataFusion does not promise that a join can be polled after an error. The test in `engine/src/yielding.rs` pauses at every
step, for eight kinds of join, and compares the rows with those of an undisturbed run. Run it when DataFusion is upgraded.

That test found something else. A right join put out its rows in another order after decoding, because a decoded series
no longer says that it is sorted. A plan could have relied on that order, so a series now claims none from the start.

## Measured

600 polls each of five joins of 3 million rows with 3 million that give nothing, on a host with a load average over 200:
the median poll took 2.0 to 2.1 ms, and cancelling freed the run in 5 to 19 ms. The longest polls were 44 to 251 ms.
Building the hash table does not yield, and grows with the build side. Nor does a window over one very large partition.
