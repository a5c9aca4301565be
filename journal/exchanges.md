# Exchanges: stages, pulled outputs, and relays that stay where they are

## The problem

600 senders and 600 readers make 360,000 streams. An empty request and reply between local processes costs about 55 µs of
CPU, so such an exchange costs seconds before it moves a row. And when a worker dies, its readers must be able to take the
same rows from somewhere else without counting any twice.

## Stages instead of streams

The first plan was to push rows under credits, as Doris and StarRocks do. We never built it. On paper, each promise needed
machinery of its own there: readers holding unfinished attempts aside, senders keeping a copy for a reader's replacement,
and a way out of deadlock for a fragment that is read twice.

A fragment that starts only when its inputs are complete needs none of it. Its inputs are finished buffers, which it pulls
at its own pace and which a replacement can pull again. The supervisor names the attempts to read, and knows their real
sizes when it chooses the width. The price is pipelining: a query takes the sum of its stages' slowest instances. For
dashboards that is one or two stages. We have no figure for what it costs a long chain of large shuffles.

## Three routes

| Route | Streams, for S senders and K readers | Chosen when |
|---|---|---|
| In replies: the coordinator deals the rows out in the messages that start the readers | none | a fragment's outputs come to under 8 MiB |
| Direct | S × K | the streams are few or fat |
| Over a grid of relays | S × columns + K × rows | that is cheaper by `grid.rs`'s model, or direct would pass 30,000 |

The first route was not in the plan, and carries every freight dashboard. On 600 workers at scale 1, both bucket-shuffle
queries ran as two stages of 200 to 236 instances with no stream at all: under 1,000 messages each.

One query at a time on 600 processes, scale 1, an idle host of 32 cores; three runs each, from cold connections. CPU is
that of all nodes meanwhile.

| Query | Route | Streams | Time | CPU |
|---|---|---|---|---|
| `claims_by_segment` | in replies (chosen) | 0 | 0.02 to 0.05 s | 0.3 to 1.0 s |
| | one relay (`berth.inline_bytes = 0`) | 601 | 0.07 to 0.85 s | 0.7 to 3.4 s |
| `claim_rate` | 8 × 1 relays for each input (chosen) | 704 to 1,392 | 0.18 to 0.28 s | 3.1 to 4.4 s |
| | direct (`berth.routing = direct`) | 25,200 to 80,000 | 2.3 to 5.0 s | 73 to 159 s |
| 20 million rows grouped, 600 to 600 (`berth.width = widest`) | 8 × 8 relays (chosen) | 9,600 | 0.52 to 0.92 s | 14 to 27 s |

A direct stream cost 1.5 to 2.9 ms there, most of them over a new TLS connection. The widest grid is 32 × 16, which is 28,800 streams
for 600 × 600; that figure is arithmetic, held by a unit test.

## Where each route wins

`python3 bench/fanout.py --rows 64000000 --url ...`: every worker sends to every worker, on 60 one-core virtual machines
whose speeds differ by up to 2x, without TLS. Direct is 3,660 streams and relayed 300 to 830. Times are medians of seven
runs; CPU is the mean over them, of all workers' processes.

| MB shuffled | Direct, ms | Relayed, ms | Direct, CPU ms | Relayed, CPU ms | Berth chooses |
|---|---|---|---|---|---|
| 10 | 59 | 70 | 489 | 223 | relays |
| 20 | 54 | 65 | 499 | 303 | relays |
| 40 | 79 | 83 | 613 | 501 | relays |
| 80 | 139 | 77 | 1,512 | 743 | relays |
| 160 | 377 | 136 | 1,408 | 1,360 | direct |
| 320 | 167 | 271 | 2,245 | 2,697 | direct |
| 1,280 | 518 | 963 | 8,282 | 11,858 | direct |

![](results/fanout-60.png)

Direct wins once a stream carries about 45 KB. A fit to these runs gives 85 µs for a stream and 2.2 ns for a relayed byte;
the model's guesses were 100 and 3, and we left them. It chooses by CPU, which is what a busy cluster queues for, so on an idle
one the second hop costs a small shuffle about 10 ms. The direct runs at 160 MB were disturbed (they used 5,194 streams, so some
work was done twice). On 4 local workers direct used less CPU at every size from 5 MB up, and took 480 ms against 836 at 320 MB.

## Readers that widened run after run

A fragment's learned cost included its fetching, which grows with its width, which follows the cost. On 600 workers
`claim_rate`'s readers went from 19 to 62 in three runs, and on the direct route to 200. A worker now reports what it spent on
collecting beyond 2 ns a byte, and that is left out (507f0b1). With only 32 senders there was little to mend: over twelve runs
the readers peaked at 23 before and at 19 after. We have not repeated the case on 600.

## The wrong guess: we counted streams, and the cost was connections

The first grid dealt senders and readers by their position in the query, and put each relay on one of its readers. Each
query stayed far under the cap. It ran well on 60 machines. On 600, at scale 20:

| Traffic | Grid | `claim_rate` and `busiest_lanes` failed | Streams a query | MB a query | Workers' CPU a query |
|---|---|---|---|---|---|
| 150 waiting clients | by position (`5deb77d`) | 110 of 111 | 1,496 | 52 | 593 ms |
| | by worker id (`5d2ba93`) | 2 of 543 | 120 | 40 | 487 ms |
| 100 a second | by position | 11 of 62 | 1,070 | 140 | 1,001 ms |
| | by worker id | 0 of 138 | 226 | 38 | 554 ms |

Every query drew different pairs, so together they dialled towards all 360,000. On that network a first packet can take
seconds, and 55 machines lost links under the strain. A reader then gave up on a healthy holder, the stage ran again
elsewhere, and that dialled yet more pairs.

Now a worker's row and column follow from its id, sides are powers of two so that there are few grids, and the relay is one
of a few fixed workers at the crossing. A direct stream is charged for a new connection when there are over 100 workers.

Two things changed between those runs, and we cannot say how much each gave: the grid, and a reader's patience, which went
from a fixed 1.2 s to one that grows with the query's age.

## The second wrong guess: two sites at a crossing were too few

A small shuffle uses a grid of 8 × 1, so sixteen workers relayed every one. On 600 processes they used 2.4 s of CPU in 20 s where the others
used 0.9, and the last instance of a wide stage often ended at three to four times the ninetieth percentile. Dashboards started 25 more instances each
to get round them. A row now has sixteen sites, shared among its columns. One run each:

| Sites in a row | Busiest worker over the mean | Messages a query | Queries a second |
|---|---|---|---|
| 2 | 3.39 | 283 | 333 |
| 8 | 1.80 | 255 | 375 |
| **16** | 1.46 | 254 | 469 |

The speed of the host varied meanwhile, so trust the first two columns more than the last. Grids of eight columns or more are as they were.

## Packed rows

Shuffles were nearly all of the bytes between nodes, and each of those was copied several times on each of two hops. Arrow IPC sends 16 bytes for a decimal or a short
string, and 8 for an id of 24 bits. A column now goes as offsets from its least value, in whole bytes, and text without its views
(`exchange/src/wire.rs`). Types that tables cannot have still go as IPC.

We did not try a general compressor on IPC, which would have kept the metadata that makes up most of a small partial aggregate.
Side by side on 600 workers, those that wrote the packed form used 4 to 5% less CPU for each instance (589 and 609 µs against 614 and 643). That leaves
out the readers' gain, which both groups shared. On 4 workers the bytes between nodes for each freight query went from 404 to 206 kB.

The grid's model still counts Arrow's bytes, so it now overrates the second hop. Later, rows came to [stay narrow in buffers too](narrow-exchanges.md).

## Handshakes

A reader meets a given relay about once a minute, and connections were closed after a minute idle. TLS handshakes were 4% of all CPU on 600 workers.
Idle connections now stay for ten minutes. The first minutes of a cluster still pay: we saw 3.5 to 5.6%, on 12 cores.
[Lanes](many-workers.md) now keep a stage with few readers to relays that they have met before.

## Still open

- Ad hoc queries take about half of the CPU of [600 workers on 75 machines](fleet.md), with a p95 of 1.1 s under waiting clients. On 600 separate machines it was 18 s, in a run older than most of the changes here.
- The model's 1 ms for a new connection is an estimate; we saw 1.5 to 2.9 ms with TLS, on the P-384 keys of the time.
- On an overloaded host, an exchange that is forced onto a relay takes tens of seconds. [Starved workers](starved-workers.md) says why.
