# What is left in a page's joins

## The problem

The large dimension and the borrowed join were thought to be a quarter of a page at [Monday's](monday-workload.md) real size, and most of that to be bitmaps made anew for each tile.
A replay of whole pages with `EXPLAIN ANALYZE` said otherwise. In workers' CPU ms a page:

| | `monday` | `dense` | `quick`, never seen |
|---|---|---|---|
| All | 850 | 228 | 159 |
| Tiles with key bitmaps | 85 | 6 | 8 |
| Of that, the two aggregates that make them | 14 | under 4 | under 2 |
| Tiles that shuffle facts to the large dimension, or read its names | 119 | 18 | 16 |
| The borrowed join, with its scan of the facts | 112 | 16 | 13 |
| The plain join of two tables of facts | 33 | 15 | 10 |
| The join to the co-located dimension | 18 | 13 | 6 |

The dimension's own aggregate already hits its summary, on all 24 workers. In the profiles of the dearest of these tiles, no function of a join had more than about a tenth.

## What was changed

| Change | Where it shows | Before | After |
|---|---|---|---|
| **A filter on one side's key also goes to the other side.** A dimension's keys had reached only the table that the query joined it to | 90 days of legs and bookings, in half the accounts, at the real size | 6.2 million rows from the scans | 3.0 |
| **Held rows are sifted** by the other side's keys, once the sides have changed places | The join of 1.7 million legs, of which 0.6% match, in `dense` | 18 to 26 ms | 12 |
| **A set of narrow keys is made without widening them** | Not timed by itself | | |
| **Sparse keys are looked up by rank,** once the lookups so far would have paid for it | 11.5 million rows with their accounts, in `dense`: with no label, and with one | 48 ms; 59 | 25; 46 |
| **An inner join borrows none of its keys.** A query that read the lender's had a column made of values that the facts have | The first such tile of two years, at the real size | 4.0 to 5.4 s | 2.2 |
| **A top N goes before an outer join to a large table** from twenty times N rows, and not only from 20,000 | The newest 100 bookings with their consignees' names, at the real size | 340 to 350 ms | 87 to 115 |

**Whole pages gain one or two percent, which is less than the noise.** These are three alternating runs of each build, with all six changes, on five cores of a busy host.
Aggregates were not changed, so the last three columns are divided by their time in the same run.

| Workers' CPU ms a page | Before | After | Plain join of facts | Borrowed join | Co-located dimension |
|---|---|---|---|---|---|
| `monday`, 100 pages | 865, 1,023, 923 | 917, 926, 844 | 0.83 | 0.92 | 0.99 |
| `dense`, 200 pages | 163, 165, 151 | 169, 151, 160 | 0.92 | 0.92 | 0.90 |
| `quick`, 200 never seen | 116, 114, 133 | 120, 126, 114 | 0.91 | 0.98 | 1.02 |

Ranks gain only in long runs. A run for each unit of a summary builds the dimension's table again for 30,000 facts, and ends about when they would pay.
By itself a lookup by rank takes 1.5 ns, and one with a slot for each key 0.6. But those slots take sixteen times the room, which each run would have to zero.

## What failed, or was not built

- **One table of the lender for neighbouring row groups.** I took the lender's rows to be read three times over, since hulls overlap. With no summary, a first borrowing then scanned 7 to 9% fewer rows.
  With one it was 2%, since a slice of time has only one or two row groups of each bucket. It was taken out again.
- **A runtime filter for only the widest of several keys.** It would save about 1 ns for each held row. But where the narrower key is the filtered one, such as an item beside a ticket, several times the rows would pass.
- **Keeping a broadcast of bitmaps for a page's other tiles.** By the fragments that it would spare, that is 2% of a page at the real size. It needs outputs that outlive their query.
- **A `row_number()` that only tells a top N from the others** still sorts all groups. Those windows are 3 ms of a page at the real size.

## What is left

- A tile whose summaries all hit still spends a third to a half of its time in the lender's keys, to find the partners of the tail and of deleted rows.
- A join that borrows no column makes a mask of its own, though any column of that lender has the same one.
- A few thousand keys in the large dimension decompress nearly all of its names: 180 to 230 ms at the real size.
- Five million facts that are shuffled to it take 1.2 to 1.4 s, nearly half of that outside their fragments.
