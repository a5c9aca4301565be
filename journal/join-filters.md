# A join filter is a semi join with a broadcast key set

## The problem

When a join's small side cannot simply be broadcast to the large one's scan, because an aggregate lies between them or
because it is the preserved side, the large side is grouped and sent whole. TPC-H Q17 averaged 6 million rows into
200,000 groups to use 204 of them.

DataFusion's dynamic filters do not cross processes, and route by its own hash.

## Options

A Bloom filter is smaller than a key set, but needs operators of its own, and 600 partial filters to be merged. We did
not build it. A broadcast semi join needs nothing new, is exact, and moves no row of the large side, so it can go at any
depth where the key has the same values. The planner tries each depth, and keeps the best if it returns twice its cost.

The keys can come from evaluating the small side again (21477e1), or from reading the exchange that already carries it
(1aa74f3). Evaluating again saves a stage. But for Q17 it meant a second scan of lineitem, and the filter was judged not
worth it.

## Measurements

SF 1 on 4 workers: workers' CPU and bytes sent, least of three runs, on a host at a load of about 300. Of TPC-H, only
these three plans change. Each pair was measured with one binary.

| Query | Evaluated again: off | on | From the exchange: off | on |
|---|---|---|---|---|
| TPC-H 17 | | not chosen | 981 ms, 79.2 MB | 300 ms, 0.1 MB |
| TPC-H 20 | 215 ms, 33.1 MB | 197 ms, 32.8 MB | 157 ms, 33.1 MB | 170 ms, 32.8 MB |
| TPC-H 22 | 116 ms, 18.0 MB | 58 ms, 2.4 MB | 96 ms, 18.0 MB | 51 ms, 2.4 MB |
| TPC-DS 2 | 116 ms, 0.9 MB | 154 ms, 0.9 MB | 93 ms, 0.9 MB | 133 ms, 0.9 MB |
| TPC-DS 4 | 3,322 ms, 552 MB | 1,941 ms, 359 MB | not measured | |

The rest of TPC-DS was not measured. Its second query loses: it uses one WITH query twice, and a filter in one copy
keeps the two from being the same fragment. The cost model does not see that.

No freight query gets a filter. In their bucket shuffles the large side stays where it is, and in `claim_rate` it is
the preserved side.
