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
