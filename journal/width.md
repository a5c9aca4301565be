# How many workers a query uses

## The problem

Every instance costs about half a millisecond whatever it reads, and a dashboard's share of a worker can cost less.
Any one zone holds every bucket, so a scan can use 200 workers instead of 600, at three times the share for each.

## What we do

A scan keeps to the zone that would finish first, unless the other zones would save more time than their fixed costs
and the present queue. Only very large buckets, and those of workers that are away or far behind, leave the zone. At
most one worker in 64 is relieved for being behind, so that noisy reports cannot make every query wide.

In the model (`examples/model.rs` in `crates/placement`), 150 light scans at once leave the busiest worker 46 ms of
work this way, and 97 ms if each uses every worker. Placing 8,192 buckets takes 169 us in one zone and 308 us in all,
and one bucket takes 0.3 us.

## Measured

`python3 bench/herding.py width --workers 600`: 600 processes on 32 cores, 10 million rows, medians of three rounds.
The host's load average was 400 to 600 from other work.

| Width | Light alone, ms | Heavy alone, ms | 150 clients: a second | CPU ms a query: workers | coordinators | Instances |
|---|---|---|---|---|---|---|
| every worker | 74 | 186 | 35 | 494 | 44 | 966 |
| one zone | 54 | 209 | 47 | 397 | 24 | 249 |
| **chosen** | 45 | 216 | 41 | 410 | 27 | 256 |

Instances include races and redos, which is how there can be more than 600. Shared cores leave a wide query little
to gain, so the other half needs a core for each worker. On 12 pinned workers, with 5 million rows, in one run:

| Width | Light alone, ms | Heavy alone, ms | 150 clients: a second |
|---|---|---|---|
| every worker | 39 | 135 | 104 |
| one zone | 35 | 265 | 94 |
| **chosen** | 39 | 120 | 87 |

So width pays for a heavy query, and narrowness pays on 600 workers. On 12 there are too few fixed costs to save, and
the chosen width was the slowest under load, by a margin that one run on a busy host cannot confirm.

## What a further instance really costs

On 600 real workers, 300 of 935 scans of facts on over 100 workers used over 400, and their median instance had 2 ms of CPU. It took 28 to 36 ms from the coordinator's side. Three things were missing from the model.

| What | Now |
|---|---|
| A scan with a millisecond for each worker used all, though starting 400 more takes the coordinator 12 ms by the model's own figure | It keeps to one zone if that finishes before the others would have started: up to 3.7 s of CPU on 600 workers. Up to 100 workers this changes nothing |
| A broadcast cost nothing. Six tiles of 1,053 sent a dimension's bitmaps to every worker, 1.9 GB each, which was 15% of all bytes | Its bytes count in an instance's cost. Only the part that is paid in series is weighed against the time saved, so a small cluster stays wide |
| A stage that reads a shuffle was costed by rows. One reader took 18 MB of bitmaps in 10,000 rows, and another 10 MB of a median's counts in 2,000 | It costs at least 1.5 ns a byte. Those two took 2.4 and 12 |

Each has a test that counts instances. None was timed by itself on many machines.

## How many peers share a worker's buckets

A lost worker's buckets go to its peers, so few peers means a heavy redo on each, and many mean that a redo starts
many instances and that any few dead workers are likelier to be all the holders of some bucket. `layout::deal` gives
each worker about ten teams. Our first even deal put a worker's last buckets on teams that it already had, up to 13 of
its 41 on one, which the test of a lost share caught.
