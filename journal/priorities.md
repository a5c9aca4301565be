# Who gets the core

## The problem

With 600 workers on a busy host, queries failed with 58000 because etcd and the coordinators got too little CPU to answer
in time. A worker's I/O thread was starved in the same way, so that busy workers looked silent and were raced: 66,022 races in
2,993 queries, with no fault made.

## What we tried

A quarter of the `host` set-up on a quiet machine of 8 cores: 150 workers, 38 waiting clients, 12 s, one run each.

| Niceness | Queries a second | p95 `account` | p95 `network` | p95 of a commit |
|---|---|---|---|---|
| none | 491 | 108 ms | 160 ms | 413 ms |
| whole worker at 6 | 502 | 102 ms | 201 ms | 213 ms |
| only its body threads at 6 | 458 | 112 ms | 221 ms | 265 ms |

The first and second rows are of a slightly older build than the third.

We expected `account` to gain, and it did not: it waits for a worker's turn on the core, not for the coordinator. What gains
is commits. What loses is the tail of `network`.

## The choice

Body threads run at 3, half of what we measured, and a query that has used its allowance moves to threads at 10. Only this
form also puts a worker's own probes and commits ahead of its bodies, which matters on real machines too. The value 3 is a
compromise that we did not measure by itself.

## Ten heavy clients, on a saturated cluster

`bench/run host --workers 60 --coordinators 1 --scale 0.25 --warm-up 6 --duration 12`, with and without `--heavy 10`, twice each on 32 cores. The aim is that they add a quarter at most to the dashboards' p95.

| | Queries a second | p95 `account`, ms | p95 `network`, ms |
|---|---|---|---|
| without | 1,731; 1,542 | 116; 132 | 190; 215 |
| with | 982; 1,228 | 206; 166 | 303; 255 |

**It misses:** by 78% and 59% in the first pair, in which the machine's own host took cores away, and by 26% and 19% in the second. At this scale an ad hoc query is probably under the second of CPU from which
admission counts it as heavy, so it runs in the foreground like a dashboard. We did not try another threshold.
