# Joins of two tables of facts, and what runs above them

## The problem

I expected Monday's cost to be its large dimension, broadcast and hashed again for each tile. That guess was wrong. The planner already sends the facts to
the dimension's buckets, where their keys filter its scan. Of 14.6 s of the workers' CPU, for the 753 different tiles of 150 pages with no stored result:

| Tiles | Count | Share |
|---|---|---|
| Join two tables of facts | 233 | 61% |
| Join the large dimension | 75 | 10% |
| Both, with symmetric aggregates | 2 | 7% |

So a table of the dimension that is kept between queries was not built. It could save a twentieth, and its table changes every second.

The window of time is on one table, say legs. That is the smaller by any estimate, so it was the build side, and its keys did cut the scan of bookings to the rows that match.
But those are half as many as the legs, and unique. The join widened all legs to Arrow, chained them, walked the chains, and picked every column out again.
A `LEFT JOIN` that nothing reads cannot be dropped by the planner here: the primary key of bookings has its time in it, so nothing proves the join's key unique.

The jobs cost more than half a core. The dearest spent 600 ns a row in a window, whose sort had text among its keys.

## What each change gained

CPU ms of one operator in `EXPLAIN ANALYZE`, single runs, at 30 million facts. The host's load was 50 to 130 on 32 cores, and one binary varied by a third.

| Change | Where | Before | After |
|---|---|---|---|
| The sides change places, with rows held in stored forms and packed keys | Inner join, 1.3 million legs with 370,000 bookings | 29.8 | 21.0 |
| And no lookup if the table is unique and unread | `LEFT JOIN`, 1.2 million with 600,000 | 48.3 | 12.9 |
| Packed keys in order, and morsels; no change of sides | 4.2 million bookings, 8.4 million legs | 299 | 127 |
| A build side's text as a small dictionary | The aggregate above, by two such labels | 7.8 | 3.2 |
| No lookup if a dense dimension has the chunk's whole range | 8.4 million rows | 20.1 | 4.3 |
| Morsels above a shared table | An aggregate of 3.9 million groups | 1,269 | 768; 1,043 in a later run |
| The same, with runs put together by ranges | The window above it | 2,345 | 1,218 |
| Text of few values in packed sorts | That window | 1,218 | 500 |

- **Changing places.** The join holds its build side as it came, makes the filters, and reads the probe side until that is no longer the better table.
  Planning a semi join first would read the windowed table twice. Merging on the sort order does not apply: the two tables are sorted by different times.
  The limit was first nine tenths of the build side's rows. It is now one and a half times them if the first 512 repeat a key, and otherwise three quarters. I did not time that alone.
- **Packed keys** need one comparison where two columns needed a hash and then a column. They are not scrambled unless they collide, so ids that grow with time walk the table in order.
  A bitmap with ranks needs no comparison at all, but costs by the range of the keys, and a bucket has one id in 64 here and one in 8,192 on a large cluster.
  One key with a range of up to 128,000 gets a slot for each value. That was not timed alone either.

## The floor

With two narrow keys, a probe row needs two loads, two gathers and a multiplication: about 1.5 ns in vectors. A build row needs a store, and a bit for each filter: about 3 ns.
That makes 2 ns for each row of either side. The joins above take 7 to 12, and took 18 to 27. What is left is flat: the filters' bits are 6% of such a tile,
zeroing and copying vectors 7%, and linking 1.5%. The scans below and the aggregate above now cost more than the join.

## What failed

- Morsels of 16,000 rows made an early aggregate give its groups again for each bucket: ten times the rows, and 50% more CPU for a small tile.
  An aggregate's morsels now follow the groups that it gave. My first version of that divided its own morsels again, and had the same fault.
- Text was at first never packed in a sort, though every answer was right: Arrow's `rank` refuses views, and the refusal chose the general way. A test now asks for the packed order.

## Broadcasts

The planner charged a broadcast's table sixteen times on the smallest cluster, though a worker's drivers share one. It now charges each worker, and at least four.
In alternating runs of whole queries, CPU ms:

| | Before | After |
|---|---|---|
| TPC-H 20 at scale 2, which now filters before it groups | 311, 323 | 37, 43 |
| A year of bookings with most of the large dimension | 403, 426 | 200, and 136 once the broadcast was made the build side |
| TPC-H 18, which broadcasts 300,000 rows for an estimate of 1.2 million, where there are 117 | 318, 461 | 392, 538 |
| TPC-DS 26 and 46 at scale 1, whose plans I did not read | 8, 68 | 17, 80 |

The second figure of each of the first three also has quicker aggregates and scans in it.

## Reading an exchange

A morsel of a large shuffle has some forty rows in each of sixty blocks. Searching and slicing each took 33 ns a row, three times the join. A block now lists where its partitions begin,
and a reader copies stretches of numbers without making arrays of them. Numbers are packed in vectors. With the new join, in alternating runs at scale 2:

| CPU ms | Before | After |
|---|---|---|
| Self-join on other columns | 3,785; 4,966 | 3,022; 3,818 |
| Left join to a hot key | 5,065 | 4,003 |
| Left join from a hot key | 2,455; 2,719 | 2,102; 2,691 |

A fifth is not enough for twice DuckDB's time. A row is still concatenated, sorted, gathered, packed, encrypted, unpacked and gathered, at Arrow's width. `memmove` stays at 13% of the samples.
Blocks in stored forms, and fetching text only for the rows that a join keeps, were not tried.

## Which side is read first

The planner read the side with fewer rows first. With a label's filter on the parent and eight weeks of its children, that was the parent, and all five years of it were scanned: 156 of a tile's 310 ms at the real size.
Where the other order was chosen by chance, that scan took 51. So of two co-located tables that are partitioned by time, the one with the far shorter window now goes first, and its keys rule out most files of the other.
This trusts ids to grow with time. Where they do not, the cost is that of holding the window's rows. It was not measured by itself on whole pages.
