# Delete bitmaps

## The problem

Dashboards must not pay for the feed. Merging versions of a row as it is read, as Doris's first unique tables did, puts a sort-merge under every scan. To
rewrite a file for each change would cost a gigabyte for a row. Neither was built. That leaves a bitmap for each segment, and the question of
who makes it and where it is kept. Doris and StarRocks have had duplicate keys after restarts and repairs, and we wanted no state that is kept
apart from the rows and could outlive them.

## Derived, and never sent

A link carries keys, and each replica works out its own bitmaps. They are kept in memory beside the very segments that they index, and a head is
unreadable until it has them. After a restart they are derived again, from a tail that is short. Only a seal stores one, in the manifest, because only
sealed files are the same on every replica. The cost is that three replicas do each lookup, and that a worker's bitmaps are all in memory.
Large ones have since become [files of their own](bitmap-files.md).

Merging the tail was the hard part, since order matters there. Only a run of the newest segments is merged, into tombstones for what it
deleted before it and its own live rows. The results are named by their bytes. With names made of their sources' names, two replicas could have had one
name for different rows.

## A late upsert brought its row back

`version_by` first compared a change with the live row alone. So upsert 5, delete 7, upsert 6 left the row there, unless all three came in one
batch. We found that by reading, and the model had the same gap. Now tombstones with versions are kept as *markers*, through merges and seals, and an upsert
is looked for in them too.

They are kept for ever, which we did not want. A seal makes no new head, so if it dropped old markers, a replica that had installed it would take an upsert that
the others ignore. To drop them needs a commit, as expiry has. That is not built.

## A copy for each commit

Each head has its own bitmaps, copied on write. That looked free on our files. On one of ten million rows with a tenth deleted it is 1.25 MB for each commit
that touches the file, kept while any query may read that head. We worked that out and did not measure it. A bitmap is now blocks of 65,536 rows, which heads share.

## What the dashboards pay

The goal is 1.25 times the CPU of a table that only grows. `bench/run tight --partitioned --indexed --scale 0.3 --clients 24 --warm-up 6 --duration 12`, with and
without `--keyed`, on a quiet machine of 8 cores. Workers' CPU ms for a query, one run each:

| | Cache of 5% | All cached |
|---|---|---|
| Only growing | 9.7; 8.7 with the later build | 6.4; 6.3 |
| A tenth replaced, at first | 18.8 | 11.2 |
| **With the merge mended** | 10.7 | 8.9 |

We guessed that the bitmaps were to blame. In the profile they were 1%, and a third of all the CPU was upkeep. A merge leaves a few tombstones and then its rows. Each segment joined a run
if it was smaller than all the newer ones together, so those tombstones always did, and took megabytes of rows with them, at every commit. No answer was wrong, and no test
counted bytes. Now what one merge has made counts as one segment, and a test does count them.

What is left is the price of picking rows. A scan copies a run of values with vector instructions, and picked ones one by one: `Gather::push` takes about twice as long for a query.
Grouping took a third longer too, on the same live rows, and we do not know why. Passing whole runs to aggregates, with a mask, is what we would try next.

Listing the live rows by the gaps between deleted ones, 32 at a time, replaced a test of each row's bit. By themselves, in ns a row with 1%, 10% and 19% deleted, the
test took 0.86, 1.00 and 1.12, and the list 0.23, 0.46 and 0.82. That is too little to see in a whole query.

## How it is checked

`crates/storage/tests/changes` holds three replicas against a model, under restarts, damage and seals. The commit's simulation has a bank on five real
stores, with moves and lost disks, and the fault harness has one on real processes. Six runs of 1,066 faults in all, of every kind, with 55,630 reads
of changing rows, broke no promise.

Four bugs were planted, in runs of 24 faults or a few more. The simulation has no table without a key, so the last was not tried on it.

| Planted | The harness | The simulation |
|---|---|---|
| A merge loses its tombstones | 558 reads of a key twice, and a deleted row back | its first seed |
| No check against unseen commits | 118 reads of a counter that had lost an increment, and 75 of a wrong total | its first seed |
| An insert looks only in the oldest segment | 145 reads of a key twice | its first seed |
| No conflict for a row without a key | 149 reads of a wrong total | |

The first of those showed a fault in the checker. It reported the deleted row only once, because a key that was there twice hid it.
