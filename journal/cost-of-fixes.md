# What the fixes since 0.2.0 cost

0.2.0 (c10d57bf) beside 4f92ea0e, three runs of each in turn, on an idle host of 32 cores. Each run has three workers, one psycopg client, no cache of queries, and a table of 8 million rows.
Times are in seconds: the median, and the range.

| Work | 0.2.0 | After | The fix that it meets |
|---|---|---|---|
| 1,000 lone upserts | 10.4 (9.9 to 13.7) | 8.1 (7.6 to 8.8) | Keepers' checks |
| A batch of 50,000 inserts | 1.76 (1.70 to 1.93) | 1.61 (1.59 to 1.72) | Waits for a coordinator's memory |
| `COPY` of the table to the client | 7.4 (6.8 to 8.1) | 11.0 (6.9 to 11.6) | The same |
| The same of a window | 6.7 (6.2 to 7.8) | 7.9 (6.6 to 9.2) | Withheld results |
| Three loads of 2,000 small files | 1.05 (0.97 to 1.08) | 1.20 (1.18 to 1.36) | A look at the files first |
| 20 counts under `FILTER (WHERE a AND b)` | 0.92 (0.86 to 0.98) | 0.97 (0.88 to 1.34) | `AND` as a guard |
| Three joins that spill | 5.0 (4.7 to 5.1) | 7.0 (6.7 to 10.0) | Spills that a hung disk cannot hold |
| 30 star joins under a policy with a subquery | 0.42 (0.41 to 0.44) | 0.57 (0.50 to 0.59) | No early grouping of hidden rows |

The ranges of the two `COPY`s overlap those of 0.2.0, so they show no sure cost. Their clocks start once the `COPY` has begun, which may leave out the wait for a withheld result's first row.

## The main job

`bench/run monday quick --no-pin --rate 3 --check 120` ran to its end on dba3dd6b, once, on a busy host, with its feed, jobs and faults. Every line passed.
None of its 1,019 pages failed, and none of the 7,851 answers that were checked, of 18,244, was wrong or stale. That is a quarter of the workload's rate.
