# Running a body over a few thousand rows

## The problem

A `network` dashboard runs a body on about 200 workers, each over 1,000 to 6,000 rows. Among 600 processes, each run
starts with cold caches. `cargo run --release -p berth-planner --example bodies` plans the freight queries for 600
workers, runs every fragment over 200 shares of scale 1, and sweeps 4 MB before each run. It times decoding, a run on
no rows, and a run on the share, in CPU time, without the scan or the exchange.

The first version decoded the plan for every run, as DataFusion advises. A run on no rows then cost over half as much as
a real one: 33 of 58 ms for all the runs of the mean `network` query.

## What was tried

All three were run at the same moment, on a host that was busy with other work (load average about 100). Figures moved
by a quarter from one such run to the next; the order never did.

| All runs of the mean `network` query | Decoding, on a miss in the worker's cache | Runs on no rows | Runs |
|---|---|---|---|
| Decode for each run (until 1f737d5) | 27.8 ms | 33.4 ms | 58.3 ms |
| Keep the decoded plan, and reset it | 31.5 ms | 13.8 ms | 35.2 ms |
| Direct runs (since 90494a6) | 7.3 ms | 2.8 ms | 13.9 ms |

| One run | Rows | Reset: decode, run (timed in an earlier run) | Direct: decode, run |
|---|---|---|---|
| `daily_volume`: filter, aggregate | 2,054 | 114 us, 149 us | 27 us, 59 us |
| `carrier_revenue`: two filters, join, aggregate | 1,437 | 142 us, 169 us | 38 us, 65 us |
| `top_accounts`: the same, and the top 25 | 6,111 | 217 us, 317 us | 25 us, 102 us |

**Resetting** is `reset_plan_states`. It leaves shared what a recursive query or a scalar subquery shares with the
operators below it, so those are still decoded for each run.

I then expected to find one or two large costs, such as batch coalescers that allocate for 8,192 rows, or metrics.
That was wrong. The profile of the reset version had 1,016 symbols, and the largest had 6% of the samples. Metrics were
7% in all, coalescers 3%, and dropping things 8%. The cost is the amount of code that a run touches, all of it cold,
so no setting would have helped.

**Direct runs** (`engine/src/direct`) turned the encoded plan into closures that took one batch and gave one. They covered
filter, projection, aggregate, sort, limit, and hash joins on whole-number keys. Expressions, group keys and
accumulators were still DataFusion's; only the join was our own. They never spilled or yielded, so they gave up at 32,768
rows, on any error, on an input that waited, and when memory was short. The rows read so far were then
put back, and DataFusion's operators ran the body from the start. Since 2e4a0cf they stream, and take
[inputs of any size](own-operators.md).

The price was a second way to run a body, of about 450 lines. A run two and a half times cheaper, and a miss four times
cheaper, on the path that decides the p95, seemed worth it.

## Larger inputs

I guessed that direct runs would win for each row too, and tried a bound of 262,144 rows, with shares as large as at
scale 20 (`SHARES=10`). Both bounds took 8.9 ms, so the low one stayed. Over a whole table in one run, 0.2 to 1.2
million rows, DataFusion's operators take 22 ns for each input row of `daily_volume`, 13 ns of `port_congestion` and
22 ns of `top_accounts`. `carrier_revenue`, whose join has two keys and misses the caches, takes 59 ns.

## Memory

Before they streamed, a cached body that had only run directly held 5 to 8 kB for most freight fragments, and 14 kB at most. Once it had
needed DataFusion's operators, it held 11 to 31 kB. The encoded body is 250 to 600 bytes.

## A new text for every query

Workers kept decoded programs by their whole encoding, and the freight traffic repeats its texts. A dashboard that counts back from the present moment
does not. With a different constant in every query, 225 workers on 12 cores answered 597 queries a second where they had answered 965.
Each worker that a query reached decoded its body again.

But a condition that a scan enforces, such as a range of dates, is not in the body at all. So workers now keep bodies, and parse the rest of the program every time.
With such a constant, new texts had 75% of the rate of repeated ones before, and 59% and 92% in two runs after: the host was too noisy to tell. Profiles were clearer.
DataFusion's code on the workers had been 7.5% of all CPU in the first experiment, and was now 2.4%, where with repeated texts it is 1.8%.
A constant that stays in a filter, as with `<>`, still makes a new body.

What remains is planning, at 2.4 ms a query and 14% of all CPU. No part of it stands out. Reusing a plan for other constants would avoid it, but the
optimiser folds and compares constants, so a plan is only known to be right for its own. We left that, since more coordinators can be added.
