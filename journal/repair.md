# Repair by byte range

## The problem

A replica that lagged, or had lost its disk, asked one peer for whole segments, under a fixed cap on the rate. That suited buckets of a
thousand rows. At the target's size a worker holds 4.5 TB, and one bad block in a file of 100 MB meant fetching all of it from a peer whose own copy had to be flawless.

## What we do

[Sealed files](sealing.md) are the same bytes on every replica, so any range of one can come from any peer (`replication/src/download.rs`).

- Each range of 1 MiB goes to the voter that is sending fewest. A slow peer gets less, and a paused one costs one timeout.
- A finished file is checked against its name, which is its hash, and is kept. A restart therefore loses only the four files in flight.
- A file that fails its hash has its blocks' checksums read, and only the bad ranges are fetched again, from one peer after another. So a file
  is recovered even if all three copies are damaged, in different places. `tests/test_sealing.py` does that to a cluster.
- An idle worker has no cap. The peer reads in the background of its disk's queue, and the receiver leaves its disk half of the time while queries wait for it.

## What was set aside

By argument, and not by measurement:

| Option | Why not |
|---|---|
| A higher cap | Any one number is too low for an idle disk or too high for a busy one. |
| Remembering the ranges of a file that is half fetched | It would save at most four files at a restart, and needs a record that must itself survive one. |
| Sharing files out among the peers, and not ranges | The slowest peer's last file would set the time, and damage on every replica could not be mended. |

## Beside dashboards

On a fast disk the limit was the senders' CPU, at about 2 ns for a byte, and 3.6 to receive it. So a worker that has run a query in the last half second now copies
32 MB a second for each core. That does not apply while the bucket's other voters could not do without the copy.

`bench/run refill` has three workers of one core and 0.8 GB, with queries that take 35% of their cores. The host had 32 cores and a load of 70 to 95, so the p95 of a quiet
phase varied up to threefold within a run. These are all the runs of that query, in ms:

| | p95 beside nothing, twice | Beside a dead worker | Its refill: p50, p95 | Refill, s | Moves: p95 |
|---|---|---|---|---|---|
| No pace | 214, 268 | 88 | 220, 370 | 2 | 346 |
| | 240, 156 | 363 | 225, 314 | 2 | 92 |
| | 112, 148 | 219 | 256, 431 | 2 | 147 |
| Paced | 83, 86 | 99 | 29, 217 | 17 | 73 |
| | 36, 44 | 56 | 23, 222 | 9 | 53 |
| **Paced, and no wait** | 91, 94 | 267 | 44, 208 | 16 | 147 |
| | 65, 116 | 75 | 24, 78 | 14 | 126 |
| | 89, 31 | 145 | 21, 78 | 14 | 62 |

We expected the pace to be enough. It mended the median, and left the p95 at 220 ms: a query that was sent to the empty worker waited 200 ms for its replica. A worker that is downloading now refuses at once.
The aim was twice the usual p95. One of the last three refills missed it, at 2.3 times, in a run where the dead worker alone cost more.
The price is a refill that takes seven times as long on one core, and so longer with two copies.

Our first query was useless: the planner made a `count(*)` of it, and 2,400 of them a second measured the client.
