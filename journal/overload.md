# Pages past capacity

## The problem

`quick` answered 26 pages a second within 3 s when it was offered 26, 1.2 when offered 39, and none when offered 52. Its queue was oldest first and 20 s long, so every tile was late.
A shorter wait did not help: tiles were refused one by one, after they had been planned, and at twice the capacity 44% of tiles were in time but 11% of pages.
A gate in the client, which let in each 100 ms of tiles together and newest first, kept 18 to 21.

## Options

| Option | Why not, or why |
|---|---|
| A shorter `wait-max`, and less work in flight | 12.1, 5.6 and 0.1 pages at 1.5, 2 and 4 times |
| Refuse on arrival, for a part of each second | Not built. Nothing tells an overload from 150 clients that wait, until it is too late to take the refusals back |
| Cheap pages first | 35 to 51 pages in the client's gate, but trends starve |
| **Hold cohorts before planning, newest first, and refuse only once the queue has gone on growing** | Holding by mistake costs a few seconds of order, and no query |

## What the simulation taught

`cargo test --release -p berth-simulation --test overload -- --nocapture` runs real admission on one to three coordinators. Each figure is the range over twelve seeds, for 60 s of overload.
*Goodput* is the pages within 3 s over the capacity, and *trends* is their share of those over their share of all. Each row adds to the one before.

| | Goodput at 1.5 times | At 4 times | Trends at 4 times |
|---|---|---|---|
| No gate, at twice the capacity | 0.00 to 0.03 | | |
| Room is a number of queries. It ends when the queue sets no new peak | 0.53 to 0.97 | 0.71 to 0.93 | 0.47 to 0.70 |
| Room is estimated work over the estimated work that was answered. It ends when the queue stays the same | 0.84 to 0.98 | 0.76 to 0.91 | 0.47 to 0.84 |
| The stage goes by all coordinators' queues | 0.84 to 1.01 | 0.76 to 0.92 | 0.54 to 0.84 |
| A gate sheds when another does, and a long tile gets a head start | **0.89 to 1.06** | **0.86 to 0.98** | **0.86 to 1.02** |

- **A gate that acts alone starves itself.** It keeps its own long tiles company while the others' short ones take the cores. So at 0.9 of the capacity, one seed refused 76 pages. And one gate could shed all of its tiles, which kept the sum of the queues level, so that the others never began.
- **Trends were late on the workers, and not at the gate.** Workers postpone a query by 30 times what it has used, and an overload never runs out of newer ones.
  We first let late queries count four times, to keep the gate shut. That shortened each opening, tore more pages, and took the goodput at 4 times to 0.71 to 0.82. Moving the deadline forward by half of the postponement costs nothing.
- **The gate must stay open for several cohorts.** With marks at 12% and 20% of the goal, 10 to 14% of the refused pages had some tiles answered. With 12% and 30%, 6 to 11% had, and the goodput was 0.05 higher.
- **Newest first turns a level queue into a growing one,** since waiting clients collect at its back. Among 100 clients the slowest page went from 9 s to 23. So a cohort is passed for 7 s at most. Their p95 is now 6.4 to 9.1 s, where it is 5.8 to 7.3 without a gate: that is the price.

At ten times the capacity a cohort is a second's work, and the goodput is 0.73 to 0.86. Named pages whose tiles are spread over 500 ms keep 0.87 to 1.00 at 4 times.

## On a real cluster

`bench/run overload --times 1.5,2,4 --duration 30 --warm-up 30 --check 8 --seed 912`: `quick` with the feed, on 14 cores of a quiet AMD EPYC host, whose other 18 ran other benchmarks.
Each build loaded its own data, and each run measured its own capacity. The three runs of 406b3982 are given in their order.

| | 069de347, one run | 406b3982 |
|---|---|---|
| Capacity, pages a second | 22.6 | 32.0, 27.5, 29.3 |
| Goodput at 1.5 times | 0.17 | 0.78, 0.81, **0.68** |
| At 2 times | 0.00 | 0.85, 0.87, 0.80 |
| At 4 times | 0.00 | **0.62**, 0.87, 0.83 |
| Trends, in the worst phase | none in time at 4 times | 0.85, 0.84, 0.86 |
| Answered tiles that belong to pages in time | 0.12 at most | 0.91 to 0.98 |
| p95 from 10 to 20 s after a phase | 15 s, 19 s, and failures | 0.3 to 1.1 s |
| p95 of commits | 0.13 s | 0.09 to 0.11 s |
| Wrong answers | 0 of 102 | 0 of 1,122 |

**The goal of 0.70 is missed in two phases of nine,** and none reaches 0.90. The medians are 0.78, 0.85 and 0.83.
In three further runs at 0.8 times, the share of failed pages was 0.00, and the goodput 0.83, 0.75 and 0.79.

The misses are not torn or late pages, since over nine tenths of the answered tiles were of use. Too few were answered, and the cause was not measured. There are two suspects:

- **The capacity is of other pages, in another run,** and ranged from 27.5 to 32.0. Both misses are about 20 pages a second, and the 0.62 goes with the highest capacity.
  The phase at 1.5 times also comes first, after half as many pages as warmed the summaries for the capacity.
- **The gate may leave cores idle.** It measures its room against what was lately answered, so a dip in answers lets less in. The workers' CPU in each phase would tell the two apart, and the benchmark does not print it.

On a host that other work overloaded five times, with one worker, torn pages wasted a fifth to a quarter of the answers. The driver there sent tiles up to 73 ms late, which is most of a cohort. Here it was 6 ms.

## Names that were forgotten

A gate remembered only the cohorts that it had let in, and only while it was holding. So a named page whose tiles were half a second apart was torn one time in six on a real cluster:
its later tiles were let in after its first had been refused. Now a pass and a refusal are remembered too, for 5 s, and coordinators tell each other of refusals.
With tiles spread over 2 s, at twice the capacity, the simulation's torn pages went from 23 to 29% of the refused to under 5%, and its goodput from 0.63 to 0.91 to 0.72 to 0.99.

## A burst that was shed while it drained

On a slow host, 150 queries that arrived within about a second lost some 30 to `53000`. The gate began to hold in mid-burst. A goal later it compared the queue with its length then, and took the rest of the burst for three seconds of growth.
Now the queue must also have grown since the last tick. What is left of a burst never does, and an overload does within a few ticks. Asking for a new peak would have missed a queue that stands at `waiting-max`.

That fix was partial. In a model of the gate, with another query every two seconds, a draining burst was still shed in 28 of 30 seeds. In the same model a lasting overload is shed at most 0.2 s later than before. `bench/run overload` has not run since.

## Stalls, cheap answers and bursts

The gate took the cluster for stalled while its answers a second were under a third of their best of the last minute. Five seconds of kept results set a best that no real query could reach.
So the next overload counted as a fault, and was served in order. The simulation now has cheap answers and short bursts, and we asked whether the gate could stop guessing and refuse only by how long a query has waited.

Goodput is at 2.5 times the capacity, over twelve seeds. The other columns count the seeds of 100 in which anything was refused, where nothing should be.

| | Goodput after 5 s of 3,000 kept results a second | Beside 1,000 a second | 3 s at 2 times | 1 s at 6 times | 2 s at 4 times | A stall of 8 s | 100 clients that wait |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 0.08 to 0.15 | 0.71 to 0.91 | 5 | 7 | 63 | 2 | 0 |
| No stalls and no growth: shed once one has been held for 3 s | 0.85 to 0.96 | 0.75 to 0.91 | 94 | 100 | 100 | 100 | 100 |
| The same at 6 s | 0.85 to 0.96 | 0.75 to 0.91 | 38 | 51 | 88 | 100 | 98 |
| A stall is 2 s without an answer for the queue's older half | 0.85 to 0.96 | 0.64 to 0.91 | | | | | |
| And shedding takes a new peak | | | 0 | 0 | 0 | 2 | 0 |
| And no answer under 20 ms counts | 0.91 to 1.03 | 0.88 to 1.01 | 3 | 0 | 0 | 2 | 0 |
| **Or only kept results under 100 ms do not count** | **0.89 to 1.03** | **0.88 to 1.03** | **0** | **0** | **0** | **2** | **0** |

- **A wait alone cannot judge.** Pages must be refused early within ten seconds of an overload's start. But a stall, a burst and patient clients all make waits of 6 to 10 s, and lose nothing by them.
  Both tries failed three of the older tests. They still began to hold by growth, since a queue in order has nobody to pass.
- **A stall is told without history.** However dear the queries have become, the front of an overload's queue is answered. That of a stall is not, even if newer queries get past it.
  Not built: a best rate of estimated work, since a query that a summary answers has a scan's estimate; and the workers' CPU time, since planners or disks may be the limit.
- **Kept results made the queue look short,** since its length is divided by the rate of answers. Leaving out every quick answer went too far: the rate before a peak was too low, and an older test lost pages.
  Quick queries that do reach a worker still count. Beside 1,000 of those a second the goodput is 0.77 to 0.91, and was 0.72 to 0.91.
- **A queue that has grown since the last tick may only be trembling.** Now it must pass its peak by 5%, which what is left of a burst does not. A queue that stands at its bound sets no peak, so an overflow of the gate itself sheds, as one behind it did.
  Ending a hold as soon as the queue is short changed no figure.

Two seeds in 100 still lose pages around a stall, as before. We have not looked for the cause. `bench/run overload` has not run on these rules.
