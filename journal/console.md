# What the console keeps and draws

## Which ended queries to remember

A coordinator kept its last 1,000 queries. At the 523 queries a second of the small benchmark that is two seconds: a
slow query was gone before anybody could click on it. Now it keeps 32 MiB of them, on two shelves for each user, and
the fullest shelf gives way (`coordinator/src/recent.rs`).

Finding the fullest is a scan of all shelves at each query's end. Half a million pushes of 3.5 kB records, alone in a
loop, took this much CPU each:

| Users | 1 | 350 | 2,350 |
|---|---|---|---|
| Push | 24 ns | 1.2 µs | 8.2 µs |

A query cost the coordinator 1.3 ms on that benchmark, so the worst case adds 0.6%, and a heap was not built.

## What failed on the screen

The pages were tried under the benchmark's load with 4 workers and with 600, with workers paused and killed.

- A linear axis for p95: one second with a p95 of about 20 s flattened everything else. It is logarithmic now.
- A heat scale that reached at least 10 ms: with 600 workers the zones' means were 0.8 to 1 ms, and all cells looked
  alike. The least is now 2 ms.
- Relays in one band with their fragment's instances: 12 relays among 1,200 hairlines were invisible, though they took
  2 s of a query's 4.7 s. They have a band of their own.
- "Queued" in the list while the queue's chart said 0: a query counted as queued until it had pinned its version. It is
  now running from its admission, and the wait for the catalog has its own bar.
- "Zone 0 alone reads it" beside a worker of `zone-1`: the number was an internal one, and is no longer shown.
