# One bucket at fifty times the rest

## The problem

With 14 buckets a worker, a bucket at 50x is over three workers' fair load. In the model (`examples/model.rs` in
`crates/placement`, 600 workers) the best uncut placement leaves the busiest worker at 3.64 times the mean. On a
running cluster the uncut joins below mostly take 3 to 10 times as long as on even data.

## What we do

A unit that costs more than one core's fair load is cut by the values of the columns that the planner allows. Pieces
go to the holders' cores, and to guests where that saves over 100 ms or the bucket has them already. Rendezvous hashing
picks the guests, so a copy is made once. Nothing is cut whose holders have a queue longer than the unit, since cutting adds work.

`python3 bench/skew.py --rows 600000000 --no-duckdb --query-memory 1800MB --rounds 3 --url ...`, on 72a58e3 with the changes
from 99b1098 to df771af: 60 one-core virtual machines, whose speeds differ by up to 2x. 819 buckets, 600 million rows joined to 300
million, and a cache of 1.55 GB each. Medians of three runs, after 25 s for guests to get their copies. Cut and uncut answers
were compared with each other; the same queries are compared with DuckDB's at the default size. Each cell has the bucket with
many keys, then with one. The aim is 1.5.

| Query | Even, s | Cut / even | Uncut / even | Slowest instance's CPU s: even | cut | uncut |
|---|---|---|---|---|---|---|
| inner join | 0.55, 0.69 | **1.55**, 1.14 | 4.59, 3.05 | 0.48, 0.62 | 0.75, 0.70 | 2.42, 1.88 |
| left join | 0.79, 0.73 | **2.16**, **1.51** | 3.68, 3.14 | 0.72, 0.70 | 0.97, 0.94 | 2.60, 2.20 |
| full join | 0.64, 0.70 | **1.53**, 1.37 | 5.54, 2.89 | 0.61, 0.67 | 0.93, 0.86 | 3.33, 1.92 |
| semi join | 0.52, 0.52 | 1.46, 1.14 | 3.28, 3.62 | 0.47, 0.49 | 0.71, 0.54 | 1.65, 1.78 |
| anti join | 0.65, 0.59 | 1.40, **1.52** | 2.77, 3.57 | 0.62, 0.55 | 0.86, 0.76 | 1.76, 2.00 |
| join on the key alone | 0.31, 0.29 | **2.33**, 1.13 | 6.21, 1.44 | 0.25, 0.23 | 0.63, 0.24 | 1.77, 0.36 |
| group by the key | 3.29, 3.44 | 1.06, 1.12 | 6.12, 2.80 | 3.08, 3.16 | 3.21, 3.58 | 16.54, 6.71 |
| group by key and more | 2.08, 1.54 | 1.21, 1.23 | 6.70, 6.95 | 1.92, 1.46 | 1.63, 1.46 | 7.87, 6.27 |
| left join to the hot side | 0.18, 0.17 | **2.43**, **1.72** | 9.77, 3.14 | 0.17, 0.16 | 0.41, 0.21 | 1.67, 0.38 |
| full join to the hot side | 0.27, 0.26 | **1.73**, 1.22 | 9.30, 3.35 | 0.25, 0.23 | 0.45, 0.25 | 2.40, 0.62 |
| semi join to the hot side | 0.25, 0.22 | **1.83**, 1.16 | 9.16, 4.31 | 0.22, 0.20 | 0.37, 0.24 | 2.07, 0.67 |
| anti join to the hot side | 0.23, 0.21 | **1.84**, 1.30 | 10.91, 4.40 | 0.21, 0.18 | 0.38, 0.22 | 2.44, 0.66 |
| shuffle join | 0.77, 0.60 | 1.29, 1.14 | 1.75, 2.01 | 0.22, 0.21 | 0.17, 0.23 | 0.40, 0.37 |
| shuffle join with NULLs | 0.58, 0.56 | 1.14, 1.13 | 1.42, 2.83 | 0.19, 0.18 | 0.18, 0.18 | 0.23, 0.45 |
| plan split by a column | 0.87, 0.64 | 1.33, 1.24 | 4.01, 5.45 | 0.81, 0.60 | 1.07, 0.72 | 3.35, 3.14 |
| plan split by a table | 0.71, 0.60 | 1.06, 0.98 | 2.88, 1.86 | 0.67, 0.52 | 0.72, 0.56 | 1.96, 1.07 |

![](results/skew.png)

**21 of the 32 cases meet the aim.** Four more are within 0.05 of it. Three runs are few: measured again with five, the inner
and the left join with many keys gave 1.04 and 1.25.

With half the rows, at about 3b0391e, the first five joins gave 1.11 to 1.38, and took only 0.7 to 1.4 s uncut.

## A hot key on the side that is only searched

In `owners LEFT JOIN facts ON k`, cutting by `k` leaves the hot key's facts in one piece. Cutting the facts by rows repeats the
owners, and no piece knows whether another found a match. Semi and anti joins have the same trouble.

For the hot buckets, an earlier fragment now finds the owners that have a match. It is a semi join under a DISTINCT, so pieces may
find an owner twice, and any cut suits it. The pairs come from an inner join, and the owners that it did not name get their NULLs.
It is all in the planner (`hot_side.rs`), so residual conditions, retries and races need nothing new. We rejected giving every piece
one row of each key as a witness, without building it: with a residual condition no one row can stand for a key.

Seconds on the machines above, medians of four, with paces unless it says otherwise:

| | Left join, one key | Semi join, one key | Left, many keys, no paces | Semi, many keys, no paces |
|---|---|---|---|---|
| even data | 0.17 | 0.21 | 0.24 | 0.28 |
| cut by the key | 0.40 | 0.48 | **0.40** | **0.38** |
| matches first, and the whole join waits (0c58c29) | 0.34 | 0.38 | 1.48 | 0.67 |
| matches first, and only unmatched rows wait (d0aea41) | 0.74 | 0.39 | 1.13 | 0.45 |
| the same, with pieces kept from cold copies (b4c6af1), from the table above | **0.30** | **0.26** | | |

Two guesses were wrong. We thought that the new plan would do no harm with many keys, but each of 16 pieces then reports most of
340,000 owners. So it is used only where the bucket is large on the searched side alone (df771af). And the 0.74 came with paces, and was 0.30
without: pieces went to fast machines that had not had one before, and so to cold copies. A copy now counts as colder the later it is in the bucket's order.
That would also keep a popular bucket's small pieces on its first copies, which on [the fleet](fleet.md#where-the-time-goes) were already too busy. So it holds
only while those have no queue (1b83fc1). A unit test holds both cases; neither was measured again after that.

## Every piece reads the whole bucket

A piece copied all the bucket's rows into Arrow, hashed every column, and took its own. A light join lost by being cut.

Pieces by position would read nothing twice, but replicas merge their segments at different times, and a piece that is run again on another
replica must get the same rows. Ranges of the sort column could be skipped to, but we keep no histogram to make them even, and the cut
would depend on a table's having one. We built neither. Instead the scan hashes two columns as they lie in the cache, with one multiplication
each, and copies only its own rows (95b8789). That needs no other input to agree on the hash, so a cut by join keys is as it was.

| Many keys, no paces, medians of five | Key alone: s | slowest CPU s | `rows_of`: s | slowest CPU s |
|---|---|---|---|---|
| even data | 0.34 | 0.24 | 0.75 | 0.65 |
| uncut | 0.77 | 0.70 | 1.36 | 1.27 |
| copied, then hashed | 0.82 | 0.68 | 0.73 | 0.63 |
| **hashed in the cache** | 0.63 | 0.49 | 0.74 | 0.63 |

So the light join now gains by being cut. `rows_of` has enough work for each row not to notice, and its earlier 1.52 did not recur
either way. What is left seems to be waiting for memory: in a loop by itself on a busy host, the hashing took 2.7 ns a row, 2.3 with 16-bit hashes and 2.1 with AVX2.

Placement also compares the planner's guess at this cost with the fragment's learned one. It makes fewer pieces as their ratio
grows, and none once it is over a half (43ef298). A unit test holds that; no query of the benchmark is light enough to show it.

## The wrong guess: more guests can only help

On the first run on these machines the cut inner join took 1.0 to 2.9 s, against 0.7 on even data. The bucket had become
popular and was gaining a guest every run or two, and its pieces went to whichever copies were free. So most runs waited for one that
had first to fetch or decode 26 million rows. Pieces now keep to the first copies that have cores enough, and a large bucket
that is not cut stays with its holders unless they have a queue (c6edbe9).

## A grouping that hardly reduces

Cutting it needs a merge step. At first every bucket's groups were shuffled to that, which took 1.86 times as long as on even data
(on 24 pinned workers). The planner now sets the large buckets apart, in a fragment of their own, and the others finish their groups
in place (ea6d1e3). What is left is the large bucket's own shuffle, 0.5 s of waiting for the network for 0.05 s of CPU. It was then only just
inside the aim, at 1.48, and outside it (2.3 and 1.9) in a run with a cache of 1.2 GB and fewer runs to warm up.

## How fine to cut

We first aimed each piece at a whole fair load, and guessed that a piece repeats a tenth of the unit's cost. But the
slowest instance of the inner join, estimated at 262 ms, took 500 ms. Seconds, with many keys, on 24 pinned workers
of a busy host and 60 million rows:

| Aim, least aim, margin on a piece's charge | inner join | semi join | key alone | group by the key |
|---|---|---|---|---|
| 1.0, 0.5, none | 0.52 | 0.51 | 0.33 | 1.07 |
| 1.0, 0.5, 1.5 | 0.46 | 0.51 | 0.28 | 1.07 |
| 0.8, 0.35, none | 0.47 | 0.51 | 0.30 | 1.09 |
| **0.8, 0.35, 1.4** | 0.43 | 0.52 | 0.29 | 0.99 |
| 0.6, 0.25, 1.3 | 0.45 | 0.51 | 0.30 | 1.01 |
| even data | 0.37 | 0.46 | 0.17 | 0.84 |

The differences are small, and the margin, which keeps other buckets off a piece's worker, gives most of them.

## Where it missed, before files were sealed

- **Light joins with many keys in the bucket**, at 1.7 to 2.4. Every piece still looks at every row, and its hash table is far larger than
  an ordinary bucket's. Equal pieces took 0.16 to 0.58 s of CPU on different machines, and the slowest sets the time.
- **A light left join to one hot key**, at 1.7. The hot bucket is read twice.
- **The first run on guests** waits for their copies. Straight after a restart, the inner join took 2.9 s, then 0.8,
  then 0.5; that includes cold caches, which we did not tell apart. A query that runs once may lose by having guests.
- **A hot key on the searched side of a shuffle join** went to one piece, until [joins had variants](join-variants.md).

## Splits by position, in sealed files

Every split above reads its whole bucket. From a cache that costs a hash for each row. From disk, each of the bucket's holders reads and decodes
all of it, so a split saves them nothing. Sealing made positions usable, since replicas on one seal have the same bytes. But they install a seal at different
moments, a later one may be published while a query runs, and a read replica used to keep the seal that it first copied.

| Option | Why not, or why |
|---|---|
| Stripes of the sort column's values | Needs no agreement. But it fails for a table that is sorted by its hot key, or not at all. Not built. |
| Each replica uses the seal that it has, and the supervisor compares the replies | A difference shows only when the work has been done, and nothing would move a read replica on. Not built. |
| Any replica that still has the named seal's files may use them | Wrong: a table that is emptied and loaded again can have a file of the same name, whose rows are deleted under one seal and live under the next. Not built. |
| **The coordinator names the seal. A replica proves that it stands on it, or refuses** | A refusal comes before any work, and is always safe. |

A replica that is behind installs the seal, and the query waits up to 150 ms for that. After a refusal the whole stage starts again by values, since the two kinds of
split do not add up. So a query that meets a seal in the making pays for one stage twice. We have not measured how often that is.

Splits take the row groups in turn, and not one stretch each, so that a filter on the last week is shared as evenly as a scan of everything. With fewer than three row groups
for each, every split takes a slice of every row group. The tail is still dealt by hash. `test_skew_splits.py` counts the columns that are decoded without a cache:
the splits together now decode exactly as many as the bucket does unsplit.

**The bug that this would have had.** A table without a key can have equal rows, one sealed and one in the tail, and a tombstone deletes one of them. Which one depended on the order
of the parts, and so on how the replica had merged its tail. Nobody could tell until positions mattered: then two replicas would give a split different rows. We saw that, made a tombstone
delete the oldest, and thought it mended. The model test of three replicas, which now compares their splits, failed at once: merging a tail reordered the parts too.

A split by a join key cannot go by position. It now hashes the key as it lies in the cache, as a split by rows did, if all its inputs are scans of like columns.
Scans of a materialized view are not split, nor are fragments that expect their partials to be cached.

`bench/run skew --rows 40000000 --rounds 3`, on 24 pinned workers of a quiet machine, all cached, with every answer checked against DuckDB's. Many keys, then one:

| Query | Even, s | Split / even | Unsplit / even |
|---|---|---|---|
| inner join | 0.12, 0.10 | 1.09, 1.03 | 2.18, 1.90 |
| left join | 0.12, 0.12 | 1.16, 0.97 | 2.87, 2.14 |
| full join | 0.13, 0.11 | 1.04, 1.06 | 2.64, 2.08 |
| semi join | 0.09, 0.09 | 1.10, 1.04 | 2.64, 1.94 |
| anti join | 0.10, 0.09 | 1.22, 1.09 | 3.34, 2.27 |
| join on the key alone | 0.07, 0.08 | 1.20, 1.14 | 1.95, 1.32 |
| group by the key | 0.51, 0.52 | 1.17, 1.00 | 3.79, 3.12 |
| group by key and more | 0.23, 0.22 | 1.28, 1.10 | 4.03, 4.02 |
| left join to the hot side | 0.05, 0.05 | 1.07, 1.19 | 2.32, 2.49 |
| full join to the hot side | 0.06, 0.06 | 1.14, 1.14 | 2.57, 2.49 |
| semi join to the hot side | 0.06, 0.06 | 1.10, 1.04 | 2.40, 2.07 |
| anti join to the hot side | 0.06, 0.06 | 1.00, 1.01 | 2.36, 2.12 |
| shuffle join | 0.06, 0.06 | 1.02, **1.88** | 1.38, 2.34 |
| shuffle join with NULLs | 0.07, 0.07 | 1.08, 1.17 | 1.23, 1.11 |
| plan split by a column | 0.10, 0.15 | 1.08, 0.92 | 2.32, 1.45 |
| plan split by a table | 0.14, 0.15 | 1.02, 1.04 | 2.16, 2.11 |

**31 of the 32 are within 1.5, and their median is 1.08.** The miss is a query of 60 ms whose instances use 30 ms of CPU at most; we did not find where the rest goes. Seven workers on a busy machine of 8 cores, with half the rows, also
had 31 within 1.5, and missed on grouping by many keys, at 1.61. This is not the set-up of the first table, which had 15 times the rows on unlike machines, and it was not run with the old build. So it does not say how much of the gain is from positions.
