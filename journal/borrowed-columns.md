# Borrowed columns: joined labels beside the facts

**They have been deleted,** since [whole pages were cheaper without them](shortcuts.md). Their last commit is 6e85a5cd.

## The problem

A fifth of [Monday's](monday-workload.md) tiles join two tables of facts, mostly for a label or two of the parent. The [join](joins-of-facts.md) takes 7 to 12 ns for each row of either side,
and a summary spares it only to a dashboard that has run before. Tables that were flattened by hand took 0.49 to 0.63 of the time for plain sums, but a feed changes both sides every second.

## The options

| Option | |
|---|---|
| Positions: for each fact, where its partner is stored | One column serves every label, and a model interpreter took 24 ms a page with it, against 20 with labels. But an upsert moves the parent, so each query must still look all facts' keys up among the moved rows, and read the parent's columns. I put that at 4 ns a fact, where a label is 0.3. Not built |
| Labels, stamped with the parent's head, and a mask of the facts whose partner has changed since | It needs the old head's rows, which a seal has replaced, and rules for older versions and private heads. Not built |
| Labels of the parent's sealed files alone, with changed keys joined as usual | No state. But each query reads the keys of all deleted rows and tests all facts, and an update of any column counts. Not built |
| **Labels, stamped with a digest of the parent's rows in their range of keys** | One rule, which names no version. An update of another column changes no digest, and neither does a seal |

The join stays in the plan, and the worker gives it only the row groups that have no columns. So grants, links, splits and the corrections of summaries see the tables that they saw before.

## What it gains

Workers' CPU ms on `quick`, with the rule off and on in one build. The host had four or five times as much work as cores, so trust only the ratios.
The first four rows sum eight or twelve million facts by a label of their booking, with no summary and no feed.

| | Joined | Borrowed | The first query, which makes the column | A label of the facts' own |
|---|---|---|---|---|
| As first written | 130 to 250 | 45 to 70 | 410 to 680 | 15 to 25 |
| With keys packed into one word, and tables of just a row group's keys | 160 to 270 | 45 to 70 | 310 to 410 | 25 to 30 |
| As first written, with `monday`'s memory and cache, where the join spilled | 370 to 760 | 50 to 90 | 640 to 820 | 40 to 50 |
| The 105 tiles that borrow, of 180 pages that nobody had seen, after 400 usual ones and under the feed | 17,976 | 14,597 | | |

So a column is paid for by its second use, and the join then costs a quarter to a third. With little memory it is an eighth, since neither side's keys are decoded and nothing spills.
[Joins in parts](little-memory.md) came later, and have taken some of that difference.

**For whole pages of `quick` it is a few percent, where I expected a tenth.** Only a twentieth of the tiles qualify. Most joins of facts read a month, of which the newest row group is stale after every commit.
Of the long ones, summaries had already spared the repeats. And a run of some hundred pages makes each column and then uses it only a few times.

A label of up to 16 values takes half a byte a fact. Four of them, for 21 million facts and with their tallies, took 76 MB on three workers that store 1,840.

## A lender under a join

With an inner join to the co-located dimension, the planner mostly joined that to the parent first, which then could not lend. The two joins now change places.
Over 450 pages of `quick`, two thirds of them never seen, the tiles with two tables of facts went from 42.3 ms a page to 37.5, with the making of their columns. That is one run each, and other tiles moved by up to 4%.

## What failed

- **Borrowing from the small co-located dimension.** Its 780 rows in a bucket are looked up in 2 or 3 ns, and a tile took 26 ms in place of 32 at best. But one changed account outdates its whole bucket. With the first queries,
  27 such tiles took 1.32 times as long. A lender must now have 4,096 rows in a bucket.
- **Borrowing under selective filters.** A column is made for every row of the window, but a join gets only those that pass. A portfolio's tile took 324 ms in place of 23. The filters must now keep a seventh.
  Those of a join that is planned above this one are still not counted.
- **Making a column took three joins' time,** and I had guessed under one. No step was over an eighth of it: widening each key to 64 bits, growing vectors, a table for whole blocks, and a digest for each row.
  With those first two rules missing too, the tiles that borrowed took 1.1 to 1.2 times as long as with none.
- **The size of a block** was rounded from the statistics. With dense ids and 32, 128 or 512 buckets it lay exactly on a step, where one deleted row would have had all columns made again.
- **Borrowing for a short window under a feed.** At `monday`'s size, 90 days are mostly the newest row group, which each commit outdates. Such a tile took 440 to 1,070 ms after a commit and 180 to 290 once all replicas
  had its columns, where the join took 240 to 840. A window must now have 32,768 rows in a bucket, and not 8,192. The operators of the two pages that this changed went from 6.3 s to 5.2, in one pair of runs.
- A summary may be over either side of an inner join. If it slices the lender, the join is not borrowed. The random test found that at once.

## What is left

- A query checks each row group's record by itself, in about 10 µs, and joins the tail as usual, which scans the lender's keys. Those are the distance to a label of the facts' own.
- Without summaries, placement has no reason to give a bucket to the same worker, so each replica makes the column.
- **A large dimension that is not co-located does not lend.** Its keys are in no order among the facts, so every hull is the whole table, and that changes with each commit. No worker holds it all, either.
  It needs another rule: a byte for each key on every worker, kept up from the owners' changes. At the real size such tiles took 28 s of 384, apart from three top Ns, and joins of facts 253.
  So [key bitmaps](key-bitmaps.md) stay. So does the naming of large inputs in summaries, which corrects a partial where a changed label would otherwise spoil it.
