# The scheduler's mechanisms, each switched off in turn

## The problem

The scheduler has some 25 mechanisms, and the journal shows a clear gain for five. One that earns nothing should go.

## How it was measured

`b0454e4` and `c8ccd3c`, which are kept in the history only for this, put each mechanism behind a switch that all nodes flip by the clock. So one long run
can try them all, on the same machines and caches, with turns of the unchanged scheduler in between. The machines were those of [`deep`](deep.md), with 150 waiting clients.

Each cell is **one turn**: queries a second, and the p95 of the slower class of dashboards.

| Off | History, 11 s | Freight, 6 s | Freight with faults and ten heavy clients, 8 s |
|---|---|---|---|
| **Nothing** (the range of its turns) | 233 to 249; 2.1 to 2.5 s | 490 to 925; 0.48 to 0.79 s | 500 to 716; 0.49 to 1.02 s |
| **Backlogs** | **166; 3.0 s** | 492; 0.66 s | **241; 1.7 s** |
| Other coordinators' backlogs | 259; 2.6 s | 642; 0.58 s | |
| Recent load | | 791; 0.47 s | |
| Slowdowns | 254; 2.0 s | | 437; 1.0 s |
| Speed factors | 272; 2.1 s | 586; 0.63 s | |
| Keeping to one zone | | 566; 0.70 s | |
| Relief of overloaded workers | | 611; 0.61 s | 526; 1.0 s |
| Outliers placed by themselves | | 737; 0.50 s | |
| A small query's warm voter | | 816; 0.42 s | |
| The price of a new instance | | 611; 0.60 s | |
| Read replicas | | 772; 0.49 s | |
| Skew splits | 260; 2.1 s | 691; 0.68 s | |
| Their margin, and late copies | | 635; 0.59 s | |
| The pacer | 249; 2.1 s | 472; 0.97 s | 709; 0.51 s |
| Its calm window | | 581; 0.75 s | |
| Slack | 266; 2.2 s | 702; 0.49 s | 704; 0.52 s |
| Slack of over 0.5 s, but for heavy queries | | 777; 0.51 s | 760; 0.44 s |
| Deadlines postponed by CPU time | 261; 1.6 s | 799; 0.51 s | 812; 0.49 s |
| Background threads for long queries | 279; 2.1 s | | 898; 0.37 s |
| Hedging stragglers | 255; 2.4 s | | 458; 1.2 s |
| Hedging suspects | | | 509; 1.0 s |
| The hedges' budget, and the rising timeout | | | 511; 0.89 s |
| Costs learned by shape | 248; 2.3 s | 664; 0.51 s | |
| The low estimate | | 801; 0.43 s | |
| Relays | | 662; 0.50 s | |
| The order of the disk's queue | 258; 2.1 s | | |

In each turn with faults one worker was paused for 3 s, and another shared its core with four busy loops. Freight's answers were checked, and history's were not.

## What it shows, and what it does not

**Only the backlogs clearly earn their place here.** Without slack, the p99 of history's `recent` fell from between 4.0 and 6.4 s to 2.2 s, and freight's ad hoc queries took a third of the time, while
no dashboard could be seen to lose. So slack is now [bounded](homes.md#the-choice). Postponing and the background threads look no better, and are the next suspects.

Nothing else was removed, because **the freight columns are mostly noise**. Three machines were lost at about the time that they began, and their 25 GB were being copied. A query cost the workers
40 to 80 ms, where [the same traffic](fleet.md#against-60-workers) once cost 15 with a larger cache, and we did not find out how much of that is the build's. Turns are also too short for
mechanisms with a memory of seconds, such as read replicas, and 60 workers say nothing of relays. The table needs repeating on a settled cluster, with several turns of each, and at 600 workers.
