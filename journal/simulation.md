# Simulating the query protocol

## The problem

Exact cover, races, relays and leases interact in more orders than a test on real processes can reach, and a
failure there cannot be run again. `crates/simulation` runs the production state machines on one thread, by seed.

## Rows that cannot hide a mistake

Counting rows would miss the worst bug: two readers that take different attempts of one share. So each attempt
spreads its sum over rows at random, and bodies are joins in wrapping arithmetic. Any exact cover gives the
reference's number, and a mix of two attempts does not.

## What it found

No wrong answer and no leak. It did find two faults in recovery:

1. **3 of 10,000 seeds failed a query that should have been answered.** In the one that we traced, a worker was
   cut off from the other workers but not from its coordinator. Each of its outputs was found by a failure of
   its own, each failure also shunned the innocent reader, and the query ran out of tries. Now the first
   complaint only moves the reader, and a second one gives up all that the holder has (b1d7909). Over the same
   seeds, queries that failed in storms fell from 3,629 to 3,091, and redos rose from 194,000 to 432,000.
2. **3 of the next 100,000 seeds were still retrying after 60 s.** Every kind of retry had a bound, but the
   bounds multiplied. A query now ends once its attempts have kept failing for 30 s (ac226a6).

Seeds 41649 and 63599 failed the 60 s check because they draw instances that cost over 30 s each, and were still computing.
The check now keeps its 60 s for every query whose stages were drawn up to 30 s of computing, and gives others the excess.
A stage counts once, by its longest attempt and without a slow worker's factor, so retries earn no time. It also looks at
every query that has not ended, where it had looked only at the first. (Changes to placement had meanwhile made 41649 pass by chance.)

Seeds 123749 and 126818 then failed that check. We did not change it, and traced them.

- **126818 was the system's fault.** Its only worker ran at a tenth of its speed. After 30 s one broken connection failed the read of the result, and
  everything on that worker was made again. A holder that still answers is now asked twice.
- **123749 was the system's fault too,** though it passed by luck once placement changed, and we first called it the price of exactness. Two fragments read
  one output, whose holder was lost at 1.8 s. The first reader already had its rows, and ran for 45 s. Only then did the second find the output gone,
  and since a second run may give other rows, the first had to run again. An output that a waiting fragment needs is now given up as soon as its holder is silent
  and its lease has lapsed. Put into the build where the seed failed (`87a8024`), that moves the redo from 47 s to 5 s, and the seed passes.
  A holder that restarts within a lease's term is still found only by its reader.

Our first guess about 123749 was that a race had complained of an output which the raced attempt had read long before, and so cost the whole stage. It had not, but that could
happen, and such a complaint now only calls off the race. Over seeds 100,000 to 129,999, each row with the changes above it:

| | Seeds that failed | Queries that failed, in storms | Redos |
|---|---|---|---|
| before | 1 | 9,461 | 1,433,338 |
| a result's holder is asked twice | 0 | 9,358 | 1,420,086 |
| a lapsed output is [made again in place](starved-workers.md#traced-at-a-smaller-size) | 0 | 9,353 | 1,388,900 |
| a race's complaint blames nobody | 0 | 9,121 | 1,356,803 |

With 123749 mended, 296,300 of the seeds from 200,000 to 499,999 were run, and none failed. The others were in batches of 100 that
passed our limit on memory. In the one such seed that we looked at, 600 workers raced every share and had begun 24,000 attempts. The model gives each its own
copy of its inputs. One run without a limit reached 21 GB, so set one (`ulimit -v`) for a long run.

10,000 seeds (200 with 600 workers) run 84,000 queries under 32,000 faults, in about half a minute on ten
threads. Of the 31,832 answers given with one fault, 4 took over 3 s.

## A hang that was 5,000 waves

Seed 18099, a storm on 600 workers, failed the 60 s check. We suspected recovery, but the query was never stuck: it delivered at an even pace, and at 58 s had
read 5,300 waves and 7,568 of its 8,192 buckets. Its waves aimed at 4,000 bytes, and each first sent an 18 MB broadcast through a relay again.
Waves grew with the producers that they must ask, but these rows had come back to the coordinator, and so counted for nothing.

A wave now also grows to a quarter of its broadcast inputs, but at most eightfold. At the default size that begins with a broadcast of 16 MiB. The seed is answered in 1,244
deliveries, with the simulation unchanged. Both constants were chosen by reasoning, and the effect on a real cluster was not measured. Every wave still reads the broadcast
again. Keeping it on the workers between waves would remove that cost, and was not tried.

**The gigabytes are the model's, not the supervisor's.** Seeds 25999, 26449, 35599, 35699 and 36499, all of 600 workers, each pass 8 GB of address space. In the four that we watched, the process
had under 100 MB half a simulated second before. The model gave each reader of a broadcast its own copy of the rows. Now that its readers share them, the five
peak at 28 to 96 MB, and seeds 0 to 999 give the same counts as before. With that and the larger waves, none of the seeds from 0 to 49,999 fails.

## The whole scheduler

Until the policy became one crate, the simulation had a load model of its own, and never ran the pacer. It read from the
scenario whether a lease had lapsed, which a real coordinator can only guess. Now it runs the real load tracker, failure detector, hedge budget, read replicas and
admission queue, and models only the renewals, probes and reports that feed them. We expected the guess at lapsed leases to fail some seeds. It failed none
of the first 10,000, and of 31,825 answers given with one fault, 6 took over 3 s. Our first version also dropped the model's
random refusal of seven hedges in ten, which a second reader saw was a weaker test. It is back, on top of the real budget.

## Can it fail?

Seven bugs can be planted in the models, and a test requires that each is caught. We also broke the supervisor
by hand, one line at a time:

| Change | Seeds that failed, of 1,000 | How |
|---|---|---|
| Any one stand-in covers a share | 516 | assertion |
| A redo takes a piece for its whole unit | 406 | 308 wrong answers, 95 caught by the row count, 3 hangs |
| A relay forgets the units that were cut | 262 | 22 wrong answers, 240 caught by the row count |
| A lease lasts 16 s | 61 | leak |
| A lost output restarts its readers, but not theirs | 2 | assertion |

The last needs an output that is read twice, and the slice of 500 seeds in the tests could miss it.

## What it assumes

`Run` is sent at most once for each attempt. If a repeat reached a worker that had restarted, two readers could get
different rows under one name. The transport never sends a call twice, and the simulation repeats all but that one.
