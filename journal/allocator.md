# The allocator

**The problem.** 600 workers must fit on one host, idle under 30 MB each and under 48 GB together at work. Others had
reported that jemalloc's many arenas double a process's memory.

**Measured** with the freight benchmark, as PSS in MiB. One run each, on a host that was busy with other work, so the
memory figures mean something and the timings, left out here, did not.

60 one-thread workers at scale 0.1, which gives each as much data as at 600 workers and scale 1. "Rest" is 12 s after the
last query.

| | worker: idle | loaded | busy | rest | coordinator: rest |
|---|---|---|---|---|---|
| glibc | 5.8 | 7.6 | 23.3 | 23.4 | 1,149 |
| jemalloc | 6.8 | 17.1 | 26.8 | 26.5 | 1,156 |
| one arena | 6.3 | 12.8 | 24.1 | 21.3 | 195 |
| background thread, 2 s decay | 6.8 | 15.9 | 23.2 | 19.2 | 199 |
| both | 6.3 | 13.3 | 23.1 | 19.7 | 185 |

4 workers of 16 threads at scale 1, with 150 clients. "Rest" is after 8 s.

| | worker: busy | rest | coordinator: rest |
|---|---|---|---|
| glibc | 3,129 | 3,374 | 2,212 |
| jemalloc | 3,005 | 2,967 | 1,768 |
| background thread, 2 s decay | 1,112 | 1,035 | 189 |
| the same with one arena | 1,648 | 1,032 | 179 |

**The wrong guess** was that idle workers were the danger: every option is far below the bar, since a worker with three
threads touches few arenas. What mattered was memory that is never given back. A coordinator kept over a gigabyte from
one load, because an arena frees pages only while it is being used.

**Chosen:** jemalloc with a background thread, and its own number of arenas and 10 s decay. One arena saves 0.5 MiB for
each worker and would put all threads of a large one behind one set of locks. With 32 clients the 2 s decay took 31,000
page faults for each second of user time, against 21,000 at 10 s, and came to rest at the same size (1,009 and 979 MiB).

With that, 600 workers and 3 coordinators were up in 9.6 s. A worker took 6.6 MiB idle and 25.5 MiB after 25 s of 150
clients: 15 GiB together.

## Huge pages

They were off, to keep 600 workers small. But a scan of thousands of small buckets misses the TLB at each, and so does a
large hash table. Workers' CPU for a query, in ms, on 4 workers at scale 1. Both clusters ran at the same moment on a busy
host. Their builds differed too, but without huge pages had been within 16% of each other on all of these.

| | Off | On |
|---|---|---|
| `daily_volume` | 39 | 29 |
| `port_congestion` | 23 | 15 |
| `carrier_revenue` | 58 | 44 |
| `lane_dwell` | 65 | 40 |
| `never_billed` | 2,323 | 1,542 |

Each worker of 10 threads then held about 360 MB more: 1.5 to 2.1 GB against 1.1 to 1.7. So a worker uses them only if its
limits come to 512 MiB for each thread, and a coordinator never does.

We later lowered that to 256 MiB, which takes in the workers of the 600-worker set-up: [measured side by side](cost-of-an-instance.md), they gain 3 to 5% for 8 MB each.

## Many costly statements at once

The outside check took a worker to 1,188 MiB where 1,088 are allowed, on a busy host. An idle one gave 863 at most, so we starved the workers, and
logged what was resident before and after each purge. That gave 968 with five statements, and showed two causes.

- **Pages in use.** Purges often freed nothing: 946 MiB before and after. The queries had reserved all 768, and each of the many threads that had stepped
  aside held a batch beside that. Our guess had been rows between operators. Now the measured size closes the loop: while the process is overgrown, no large query's
  reservation grows, so it spills or is refused as busy.
- **Pages not yet given back.** Only large allocations waited for a purge. While a starved thread held the lock, each other thread could take 16 MiB in small ones
  before it joined the wait. We found this by reading, not in the log. Now a thread waits after 256 KiB, however it takes them.

With 24 statements at once the peak went from 1,012 to 965 MiB, in eight bouts each. The 1,188 itself we never saw again.

## mimalloc

The allocator was a tenth of all CPU on 600 workers. Side by side in one cluster, mimalloc (b109619, removed in 14ef2bc) took 8% off an instance: 541 and 559 µs
against 589 and 609. But it gives back only what a thread that is still allocating has freed:

| | jemalloc | mimalloc |
|---|---|---|
| One of 600 busy workers | 25 MiB | 37 to 41 MiB |
| A coordinator, 15 s after a load | 69 to 84 MiB | 1,227 MiB; 500 to 670 with a thread that collects every 5 s |
| The highest worker in `test_memory.py`, whose limit is 336 MiB | passes | 343 MiB |

A worker's memory limit rests on being able to give pages back at once, so jemalloc stays.
