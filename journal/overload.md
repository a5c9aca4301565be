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

`bench/run overload --rows 8e6 --workers 1 --no-pin --duration 25`, with the feed and two coordinators. **These runs do not show that 70% of the capacity is kept.** Other work overloaded the host five times,
and the worker's part of a core swung between 0.4 and 0.7, so the capacity was not known. No checked answer was wrong, and commits had a p95 of 0.34 s at most.

| Run | Offered, a second | Within 3 s | Refused | Trends | p95 from 10 s after it |
|---|---|---|---|---|---|
| First | 3.8, 7.2, 9.6 | 4.4, 6.0, 8.7 | none | 1.0, 0.88, 0.77 | 0.3 to 0.4 s |
| | 19 | 12.3 | 29% | 0.75 | 0.7 s |
| Second, on a busier host | 18, 24, 48 | 8.0, 5.4, 2.5 | 53%, 76%, 93% | 0.98, 0.55, 0.59 | 1.2, 3.2, 8.3 s |
| Third, at a higher priority | 24, 48 | 10.2, 6.1 | 56%, 86% | 0.59, 0.60 | 1.7, 0.6 s |

In the second, even the calm 6 a second seem to have been past the capacity. In the third the worker ran or waited for a core all the time, and about 80% and 74% of the answered tiles were those of pages in time (*arithmetic*, from the metrics).
Nearly every whole page was in time, so what is lost is torn pages. The driver sent tiles up to 73 ms late, which is most of a cohort. A later shutting of the gate should mend some of that, and has not been tried.

## Names that were forgotten

A gate remembered only the cohorts that it had let in, and only while it was holding. So a named page whose tiles were half a second apart was torn one time in six on a real cluster:
its later tiles were let in after its first had been refused. Now a pass and a refusal are remembered too, for 5 s, and coordinators tell each other of refusals.
With tiles spread over 2 s, at twice the capacity, the simulation's torn pages went from 23 to 29% of the refused to under 5%, and its goodput from 0.63 to 0.91 to 0.72 to 0.99.
