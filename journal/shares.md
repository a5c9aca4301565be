# Shares, resource groups, and estimates for admission

## The problem

On 6 workers of one core, with dashboards at 42% of them, one other role with 300 connections took the dashboards' p95 from 27 ms to 3.5 s, and to 3.7 s with
groups at four to one. Ten five-year trends that started together took it to 1.6 s. Weights only ordered admission. The 2 s of work that it lets in then
queued on the workers by deadline, and a flood's deadlines are all older than a new dashboard's.

## The options

| Option | Outcome |
|---|---|
| Less work in flight | 300 ms gave a p95 of 1.0 s. It also leaves no room for queries that wait for something other than a core. |
| Exact shares at admission | Not built. Admission knows only estimates, and cannot take back what it has lent. [Two earlier](bugs/resource_groups_ignore_weights.md) [fixes](bugs/weights_count_within_one_class.md) went that way. |
| A cgroup or a pool of threads for each share | Not built. It depends on the host's set-up, and 20,000 roles cannot have one each. |
| **Fair queues on the workers, charged with real use** | Chosen. It needs no estimate, and holds over all coordinators without a message. |

Admission then has a smaller job: to keep some of each share's work on the workers. Each has its own pacer and queues, and one below its part may overdraw.
The rule that held one group back in every class while another waited is gone.

The workers' queue (`types/src/fair_queue.rs`, for cores and disks alike) keeps to deadlines until a share is 10 ms a thread behind. A share that leaves its part unused earns credit, up to
100 ms a thread. With plain credit, an analyst who wakes would pass dashboards that have merely been running alone. So credit is earned only while somebody waits, and ends when the queue empties.

## What each part gains

In the simulation (`simulation/src/crowding.rs`): the same 6 cores and 42%, 10 s, one to three coordinators. Each cell is the dashboards' p95 in the best and the worst of 12 seeds. Alone it is 4 ms.
The model has no network, placement or background threads, so it shows the policy's floor.

| | 300 clients of 67 ms | 10 clients of 800 ms |
|---|---|---|
| All in one share | 3,538 to 4,769 ms | |
| Shares in admission, workers by deadline | 1,670 to 4,530 ms | 1,916 to 4,121 ms |
| And fair queues on the workers, without credit | 26 to 40 ms | 26 to 46 ms |
| And credit | 4 to 5 ms | 4 to 5 ms |

## On a real cluster

`taskset -c 26-31 bench/run crowding --seconds 8 NEW OLD`: 4 workers of one thread, 4.5 million rows, and 250 dashboards a second, which took a quarter of them. It is one run each.
The host was shared, with a load that fell from 65 to 25 meanwhile, and others could use the same six cores. The coordinator and the scheduler were built unoptimised. The newer build also has faster scans.

| Dashboards' p95 beside | Before | After | The aim |
|---|---|---|---|
| nothing | 13 ms | 13 ms | |
| ten trends | 854 ms | 36 ms | 150 ms |
| 300 connections | no finite p95 | **168 ms** | 150 ms |
| four jobs | 344 ms | **40 ms** | 26 ms |
| a bulk load | 30 ms | 21 ms | 26 ms |

**Two aims are missed.** Earlier runs at 60 a second, on a host with a load near 70, gave 262, 282 and 94 ms beside the flood, and 22 beside jobs against 26 alone. In most seconds beside the flood the mean was 7 to 17 ms.
The tail was one worker that held its dashboards for about 300 ms, once in a run. We guess that it waited for a commit to reach the host's busy disk, but did not show that. `--no-trickle` on a quiet host would tell.
A run with that flag at a load of 300 said nothing: 326 ms alone, 1,688 beside the trends, 60 beside the flood, 80 beside jobs and 124 beside the load.

The shares of memory and of disks have unit tests, and were not measured. Nor was the bound on overdue queries in the pacer, or any constant against another value.

## What we got wrong

- **Letting a share overdraw `running-max` too.** The simulation's check that enough queries are refused failed, with 27 of 40. It was right: a documented bound had doubled. Places are now held back within it.
- **A line over several coordinators.** A group's waiters take numbers as in Lamport's bakery. At first coordinators told each other only their first few, so their counters drifted apart: among 30 jobs of 1 s the p95 was 47 s.
  They now tell their last number too.
- **Adding up others' reports only at a tick.** A coordinator that had just started ran three jobs against a limit of two. A report now counts when it comes.
  The limit is still not exact, since a coordinator takes its part of the free places unasked. Making every query wait to be heard of would cost each 250 ms.

## Estimates

On 2 billion rows a query of one day and 5 ms was put at 202 ms, and five years in the same words, of 14.8 s, at 340 ms. The planner already went by the rows and columns that a scan reads. But it added 0.1 ns for
each row that is stored, which was nearly all of a day's guess. The correction that undid this was then applied to five years.

- A skipped row now counts 0.001 ns.
- A shape's corrections are kept by the magnitude of the guess, in steps of four, and only neighbours lend to each other.
- A shape that has not run starts from how large fragments have compared with their guesses on this cluster. So faster scans need no new constants.
- A query that outruns its estimate counts in admission as what it has used, and its later stages run in the background once that is heavy.

We did not repeat the run on 2 billion rows. On 4.5 million, where the old floor is under a millisecond, nothing is gained. One run each, as estimated and real CPU time:

| | A day, eighth run | Then five years | Their third run | Then another day |
|---|---|---|---|---|
| before | 8.1, 4.3 ms | 1,470, 961 ms | 797, 529 ms | 4.7, 3.7 ms |
| after | 8.0, 3.4 ms | 177, 693 ms | 558, 337 ms | 7.0, 3.6 ms |

The first run of five years is now further out: it is the planner's bare guess, against cold caches.

## What is left

- Queries of one role do not protect each other, beyond the order of their deadlines.
- Equal shares can starve dashboards that need more than their part: beside two floods they get a third. That is what a weight is for.
- Long queries of all shares together get a fifth of a contested core, whatever their weights, since the kernel divides foreground from background.
- Seals go by niceness, and rows that a client sends are encoded on the coordinator, which has no shares of its cores.
- Placement sees all shares' backlogs as one.

## Fixed costs in the cluster's rate

A write of 200,000 rows made 110 to 116 segments for 16 buckets. We first blamed a busy host, but it happened on a quiet one too, after some hundred small writes.
Their fragments had few rows and many attempts, passed 20 ms by fixed costs alone, and so raised the cluster's rate. The next new shape was estimated at 1,375 ms, took 105,
and was cut into 133 skew splits. A fragment now counts toward the rate only if it was also guessed at 20 ms. The same write is then estimated at 39 ms, and makes 15 segments.
