# What 600 workers cost

## The problem

`bench/run scaling` sends hot keys, a giant bucket, windows, long text keys and chains of shuffles from 150 clients. On 12 cores of one
host a query took 57 ms of CPU on 4 workers, and 222 ms on 600, of which only 81 were inside instances. The goal was 1.75 times, and a p95 of 2 s.
**We did not reach it.**

Every figure here is from a host with a load of 50 to 340 from other work. A cluster then gets fewer cores, and whatever it spends
for each second weighs more on each query: the same build also measured 307 and 315 ms.

Counting wake-ups (`/proc/PID/task/*/schedstat`) said more than the flat profile. In those two runs the I/O threads woke 2,400 times for
a query of 204 instances and 180 streams, and an idle worker's woke 36 times a second.

## What we do

- **No timer outlives its call.** Each call woke its caller 100 ms later to look for silence, and each page woke its producer twice to look
  for a stalled reader. Both watches now end, or never begin, if the work is done.
- **An idle worker sleeps.** It looked for rollups to build ten times a second, and for expired leases twice. It now wakes 16 times a second.
- **A small page is served on the I/O thread,** if it is in memory and likely under 256 KiB. That work is bounded, unlike an instance's.
- **Small outputs of a wide query are freed with the worker's next message,** which comes within a second.
- **Lanes.** A dozen readers drawn from 600 workers, and their relays from 256, meet as strangers nearly every time. They now keep to one eighth of the workers, which is chosen by load.
- **Relief pays for all its instances.** Relieving one worker of a zone starts about ten instances elsewhere, and was charged for one.
  Just after a load, scans ran on 200 to 240 workers, and now on 200. Our first rule charged in full on an idle cluster too, and so left a worker at a tenth of its speed unrelieved.
- **A selection is spans of partitions.** A relay sent a list of thousands to each of its sources. Text that has just arrived is not copied again.

| 600 workers, one run each | Warm-up | Queries a second | p95 | CPU ms | In instances | Instances | Streams |
|---|---|---|---|---|---|---|---|
| Before | 15 s | 45 | 7.9 s | 222 | 81 | 210 | 177 |
| After | 40 s | 57 | 5.2 s | 144 | 62 | 193 | 164 |

That is 2.5 times the cost on 4 workers, from 3.9, with 570 wake-ups. But the runs were half an hour apart, and the longer warm-up hides handshakes.

## Each change by itself

Runs in turn differed by a quarter with no change, so two clusters ran at once on the same four cores: 150 workers each, with a quarter of the rows,
buckets, clients and `berth.inline_bytes`. One had every change, and the other lacked one. Each figure is one pair of 10 s.

| Without | CPU ms a query | With all | Wake-ups a query, from other runs |
|---|---|---|---|
| nothing | 55.5 | 54.7 | 229 |
| all of them | 66.0 | 55.2 | 385 |
| the two changes of timers | 67.9 | 65.0 | 260 |
| pages on the I/O thread | 57.3 | 58.4 | 275 |
| later releases | 63.3 | 53.8 | 239 |
| lanes | 55.0 | 58.8 | 205 |
| the price of relief | 71.8 | 76.6 | 213 |
| leaving text uncopied | 42.5 | 42.8 | 205 |

Only the sum, a sixth, is beyond doubt. The pair for releases is void, since one cluster got two thirds of the other's cores. Lanes and relief
measured **worse** than without. At 150 workers a lane has six candidates and one worker may be relieved, so neither can gain much, and neither was measured alone on 600.

## Balance

Before and after, on small clusters. In `herding burst` on 150 workers the busiest used 1.41 and 1.35 times the mean. In `skew` on 9, the slowest split instance
was 0.7 to 1.5 times that on even data, and then 0.8 to 1.5. `fanout` on 16 used up to half more CPU when run in turn, and the same or less from 7 MB up when both ran at once.

## What we did not keep

| Idea | CPU ms a query, with and without | Why not |
|---|---|---|
| Four times as many bytes through the coordinator | 30.8, 37.3 | The coordinator's own part rose from 2.9 to 5.0 ms, and real fleets have few of its cores |
| All light scans in one zone, whose workers then find several instances | 44.2, 57.8 at once, with more of the cores; no gain in three runs in turn | It buys CPU with balance |
| Light instances on the I/O thread | 55.7, 55.8 | No gain, and an expression can take minutes |
| One arena for a worker's large blocks | 58.2, 59.9 | Within the noise |
| One arena, and freed pages kept for a minute | 34.6, 37.3 | Four fifths fewer page faults, but 600 workers would each keep their peak |

## What bounds it

Of the 144 ms, about 43 go to moving rows: each relayed byte is packed, encrypted and sorted twice, and no one copy is over 2% of the profile.
About 12 are the idle work of 601 processes, at this rate of queries, and 5 are handshakes. Most of the rest above 4 workers' cost is the
[cold start of an instance](cost-of-an-instance.md). A table of 8,192 buckets needs 200 workers, so this mix needs 170 instances. At a quarter of a
millisecond each they alone make 1.75 times, before any second hop. Going further needs fewer instances, which means more copies or fewer buckets.

We did not try pushing small outputs to their relays, which would save each producer one wake-up, or about 4%.

## Drivers, by what is read

An attempt got a driver for every 20 to 64 MB that its buckets *stored*, to bound its hash tables, so a lookup ran up to 54. But no operator takes in
rows faster than 4 GB a second, so the attempt's cost bounds what it can hold, and that cost is learned from runs. It follows ranges, indexes and joins' filters
alike, where counting the rows of the files in range would have missed the last two. A cost that is guessed too low gives fewer drivers, which spill.

| `bench/run versus`, CPU ms | Before | After | An earlier, noisier run: after over before |
|---|---|---|---|
| `order_in_full` | 12.1 | 7.7 | 0.69 |
| `order_with_names` | 10.0 | 8.1 | 0.86 |
| `market_by_hour` | 6.5 | 5.4 | 0.87 |
| `market_breakdown` | 8.8 | 7.4 | 0.90 |
| `market_by_month` | 181 | 185 | 1.09 |
