# The fixed cost of an instance

## The problem

With 600 workers on one host, a dashboard starts 200 instances, each with about a quarter of a millisecond of real work. A third of all CPU
went to the workers' I/O threads and a tenth to coordinators. The profile was flat: even a function that does next to nothing took 0.15%, or a
microsecond for each instance. We took that for cache and TLB misses in processes that had just woken.

## First, a way to see 5%

Our machines change speed by up to 2x between runs. So the first six ideas, timed in turn, all seemed to give nothing, and we said so here.
Three of them do pay.

What showed it was to run the variants **side by side in one cluster**: every sixth worker gets one, and all get the same traffic at the
same moment. The measure is a worker's CPU time (`/proc/PID/task/*/schedstat`) over its `berth_instances_total`, as a trimmed mean. Six groups
with the same binary then agree within 3%, even before trimming. It has two traps, and we fell into both:

- A binary that few workers run is colder in the shared caches. Give each binary an equal share.
- A process in a session of its own gets a scheduler group of its own, which changes what priorities do. `berth up` starts all in one.

## What we do

600 workers on 12 cores under the freight traffic, in microseconds for each instance, over three runs while the host's speed drifted.
These, and the trials below but for the compiler's, were made while each worker still had a session of its own.

| | Run 1 | Run 2 | Run 3 | Against the first row |
|---|---|---|---|---|
| Before (three groups) | 926 to 946 | 855 to 863 | 797 to 814 | |
| Linked at a fixed address | 829 | 766 | 726 | -11% |
| And huge pages for heap and code | 774 | 717 | 668 | -17% |

- **A fixed address** (`crates/berth/build.rs`). Rust calls other crates through a table, and a position-independent program has its own relocated
  copy of that and of every vtable: 5 MiB in each worker, and cold. At a fixed address all workers share one copy, which stays in the caches.
  The price is that the program's own code is not at a random address. Heap, stacks and libraries still are.
  [It was taken out again](client-memory.md#address-randomisation).
- **Huge pages for the code** (`huge_code.rs`), once a worker has run 200 instances. The 140 MB are in memory once for the host, but count
  in every worker's RSS, so add up PSS. **For the heap** they cost about 8 MB a worker, and gave 3 to 5% of the gain.
- **[Packed rows](exchanges.md#packed-rows)** spare a small output Arrow IPC's metadata.

**It did not show end to end.** On another host with all 32 cores, this build was 1.8 times [the baseline](one-host.md), and so was the one before these changes.
Those runs vary by more than the gain, and we did not run the two builds side by side there. With 50 workers to a core, as above, caches are also colder than with 19.
The 600 workers took 2 GB more, most likely the heap's huge pages.

## What did not pay enough

| Idea | CPU for each instance | Why not |
|---|---|---|
| Small instances run on the I/O thread, saving two wake-ups | -3 to -6% | A wrong estimate would keep the worker from answering probes |
| The I/O thread naps for 30 ms, so that it finds several instances | -10%; with the row above and 80 ms, -23% | Every hop waits out the nap. On whole clusters commits took 0.7 to 0.9 s instead of 0.3 to 0.6, and p95 did not fall |
| `SCHED_BATCH` (00499be) | -5% with a session for each worker, under 1% otherwise | The second trap |
| [mimalloc](allocator.md#mimalloc) | -8% | It keeps memory |
| jemalloc with one arena, larger thread caches, or huge pages for its own tables | within 3% | |
| Sizing a scan's batch from its first buckets | -1.5% | Within the noise |
| Compiling for AVX2, with direct calls between crates | -2.4 to -3.0% | Not worth a binary that dies on an older processor. On 4 workers it was within the noise |
| That, and thin link-time optimisation | -3.7 to -4.6% | It adds only 24 s to a build of 7 minutes, but every test binary would pay too |
| Pinning each worker to a core | +10% | |

Timed in turn, and so blind to anything under a tenth, in queries a second:

| Idea | With | Without | |
|---|---|---|---|
| **Rounds** (`f0b4d55`, removed in `b7b6d97`): wide stages leave every 32 ms, so that one message carries several queries | 287, 268, 301 | 307, 241, 364 | |
| Full link-time optimisation, one codegen unit | 324, 318, 389 | 313, 330, 352 | 25 minutes to build instead of 6 |

Rounds had gained 6 to 15% on 150 workers with one coordinator, and we took that for a quarter-size model of the real thing. It
is not. There one connection carries up to 180 messages a second. With 600 workers and three coordinators it carries 20, so a round
seldom finds two.

## Fewer instances

A table of 8,192 buckets x 3 on 600 workers cannot be read by fewer than 200 of them, however small it is. With more copies it can. So we tried **crews** (1106a4b, removed in 2ab9528):
a few workers of a zone keep guest copies of each other's buckets, and a light fragment goes to the least loaded of each crew. We expected a third more queries.

225 workers on 12 cores, 3,072 buckets at scale 0.375, under the freight traffic. The runs took turns on one cluster, for 15 s each, with the size of a crew as a switch.

| Crew | Instances a query | Queries a second | Workers' CPU ms a query | `network` p95 | Workers' memory (PSS) |
|---|---|---|---|---|---|
| none | 42 | 603, 612, 580 | 15.7, 15.7, 16.9 | 0.46, 0.44, 0.45 s | 6.5 GB |
| 2 | 22 | 688 | 13.8 | 0.39 s | |
| 4 | 13 | 702, 708 | 13.4, 13.2 | 0.41, 0.34 s | 11.6 GB |
| 8 | 9 | 789 | 12.6 | 0.32 s | 15.7 GB |

Crews of four gave about a sixth more, for 80% more memory and three times the disk. An instance that is left out saves only about 0.1 ms, once its guests have fetched each commit.
So much of what we had called its fixed cost seems to be for each *bucket*, and stays. And the copies must first be made. The first run with crews of four had 414 queries a second, and
the first with crews of eight had 33, with a p95 of **9.6 s**. Spreading that out, and keeping it from tables that are large or much written, would take a controller of its own. That is too much for the gain.
