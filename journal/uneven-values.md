# Estimates of uneven values, and broadcasts that turn out large

## The problem

Every value was taken to be as common as any other, so a state that nine rows in ten have was estimated at 10 rows for 540,000. A window's output counted as unique, which gave 120 rows for 7.7 million.
Such rows were then broadcast.

## Statistics

| Option | Why not |
|---|---|
| Count at each seal | A seal sees one bucket and rewrites only some of its files, so its counts cannot replace earlier ones unless the catalog keeps them for each bucket. A table has none until its first seal |
| Sample by a query in the background | A scan of each table, on each coordinator |
| **Each commit draws a sample** | Chosen. The others were not built |

One row in 256 draws a random rank, and each column keeps the 128 least: about a kilobyte, twice its sketch of distinct values, and less for a table of under 33,000 rows. The catalog's limit on room does not count it.
A commit sends only what would get in, which for a large table is mostly nothing. The sample holds no value, since that would outlast a purge: only 16 bits of a hash, and one of a thousand bins.

So few rows show a value with over 3% of the table, and a lopsided range, but would only add noise to an even column. They are used only where they differ from even by more than chance.
Deleted and expired rows stay in the sample, as they do in the range. A table of an earlier release is known only by the rows that were written since the upgrade.

A window or an extreme now keeps its argument's statistics. A function of a column is no longer taken to be as varied as the column. Two tables that are both filtered by a part of
their common key are no longer taken to have lost their rows independently, which had given 435 rows for 28,640.

## A broadcast as a shuffle

Some estimate will always be wrong. Planning again in the middle of a query would throw away its finished stages, so the shuffle is a variant of the fragment, with two more fragments that run only on demand.
The supervisor takes it if the broadcast has over half a million rows, and would cost twice what shuffling the other side does. One instance reads the broadcast and deals it out, so the rows are the very same.

It is planned only where the operators above the join may see any part of the rows, and not for the last fragment, whose rows go to the client.
