# One plan for a shape

## The problem

Plans were kept by their text and parameters, and not at all if they read the clock. A dashboard with another account or window was planned anew, and so was
every run of one with `current_date`, which also shared no result. Planners used twice the CPU of all the rest of the coordinator.

| Part of planning | History's drills and lookups | BI tools' SQL |
|---|---|---|
| Parse and bind | 13% | 10% |
| Lower | 8% | 8% |
| Analyse and optimise | 59% | 60% |
| Import, prune and distribute | 10% | 9% |
| Cut, encode and outline the fragments | 9% | 12% |

## Where to put the slots

| Option | Saves at most | Why it is right |
|---|---|---|
| Patch the fragment graph, in the coordinator | All of planning | Only if no reader of a constant is overlooked |
| Key on the bound tree | Two thirds | Lowering chooses forms by a numeric's digits, so each such place needs a check |
| **Key on the lowered plan, and keep what the optimiser makes of it** | Three fifths | Only the optimiser lacks the values, and it sees an opaque call |

We built only the last. A graph depends on its constants in its buckets, its ranges, whether one bucket makes a shuffle needless, the days that are spelt out,
the views that match, the order of joins and the encoded filters. With slots in the optimiser alone all of those get the real values, so a giant account needs no second plan.

**A slot is a whole test,** `slot_0(account)`, and not a placeholder for a constant. So a list of any length, and `=`, have one shape. The call is strict, as the tests are,
so outer joins still become inner ones, and conditions still cross joins. It claims to short-circuit, or `d::date` would be computed ahead of its two tests, and no scan could skip by them.
A constant that is NULL or that fails is planned afresh. Floats, intervals and numerics of the variable form are not lifted, and nor is anything outside a filter or a join's condition.

**Some rules need the constants,** as when `kind = 1` removes an arm of a UNION. We list none of them. The first query of a shape is optimised as before, and a digest of its plan is kept.
The second optimises the shape, which is kept only if it gives that very plan for the first one's constants. That check found our one mistake, which would have been a silent cliff:
DataFusion asks about NULL with a column of no type, the slot refused it, and conditions no longer crossed a LEFT JOIN.

DataFusion's equality of plans ignores what a scan reads and an instant's zone, so the key has both beside the plan.

## The clock

A plan that reads only the clock's day or hour is kept, and its rows are shared, for the present quarter of an hour. We first meant to use the session's day. But
`date_trunc('day', now() - interval '30 days')` can change at 23:00 where clocks skip that hour, and `AT TIME ZONE` has another day. Every region's hours begin at a quarter.

## Results

Milliseconds of CPU a query, with the range of three runs, or two for the pages. Builds ran side by side on a busy host, each with one client. They returned the same rows for history, and as many for the tiles, which have no fixed order.
`bench/run monday --singly` checked 3,022 answers, and found none wrong.

- *New* is 300 of history's texts, nearly all of different shapes. *Drills* is 1,500 of 60 of those, with random accounts, times and ids.
- *Tiles* is 1,200 of 40 of the Monday workload's, with random accounts. *Pages* is the first 7,000 queries of its own traffic, with no feed.

| Planners | New | Drills | Tiles | Pages |
|---|---|---|---|---|
| Before | 1.64 to 1.79 | 1.59 to 1.61 | 4.10 to 4.18 | 2.93 to 3.02 |
| Only: scans and subqueries have just the columns that are read | 1.54 to 1.63 | 1.47 to 1.50 | 3.99 to 4.05 | |
| Only: rules that cannot apply are left out | 1.51 to 1.63 | 1.48 to 1.52 | 3.87 to 3.98 | |
| Those two | | | | 2.67 to 2.76 |
| Those two, and the clock | | | | 2.22 to 2.28 |
| All, with shapes | 1.46 to 1.62 | 0.87 to 0.91 | 2.27 to 2.37 | 2.07 to 2.17 |
| Shapes on over off | 1.00 to 1.05 | 0.61 | 0.60 | 0.94 |
| The rest of the coordinator, before and after | 0.9, 0.9 | 0.71, 0.72 | 1.67, 1.65 | 1.53, 1.38 |

With the clock, 2,407 of the pages' queries took a kept result, where 1,378 had. With three clients, in single runs, sending a shape to the planner that last had it raised its hits from 1,047 to 1,282.
Keeping computed constants saved 7% on the tiles. Keeping descriptions saved only 3% on the drills with untyped parameters, where we had expected a fifth.

## What is left

**We aimed at five times, and have 1.8.** What a hit still costs is flat. For the tiles a fifth goes to fragments, a sixth each to parsing with binding and to importing with distribution, and a seventh to lowering.
Only the first option removes those, and it needs a planner whose pruning, estimates and views work on slots.

**The pages gain little from shapes,** which surprised us. Their 6,000 texts in 10,000 queries had 3,600 shapes, and a shape pays only from its third text. A quarter of the plans came from one.
A planner keeps 16 MiB of shapes, which count against each statement's budget, and loses them when it has been idle for a minute.

We expected most from narrow scans, since history's table has 64 columns. They gave 7%.

## A template from the first query

A shape was optimised twice before it paid, and that took a third of the planners' time. The sample is only needed where a rule might read a constant. So a template is now kept at once where it is *evident* that none does:
every slot is a term on a bare column, its condition has no other kind of term, and there is no subquery or shared query. That is asked before the optimiser and after it. Other shapes still have their sample.

Tests are also folded before they are lifted, and lose the cast that a date or an instant puts on their column. A window then has one shape, however its ends are written.

**We first allowed shared queries.** A view that is read twice is narrowed by its readers' comparisons, and that rule took no slot for one. The view was then computed for a day on which it divides by zero. An existing test found it.

| 1,752 recorded requests, replayed to one planner | ms for each, in two runs |
|---|---|
| Before | 3.08, 3.59 |
| With this, and the small savings below | 2.66, 2.90 |

The small savings were each one or two parts in a hundred of the profile, and were not timed apart. A list's keys are hashed together, and its outline stops where the line does. `sum` no longer words an error for each signature
that it passes over. A small block is moved without asking jemalloc to grow it. All 1,752 replies were the same bytes as before, with shapes and without, and with [idle rules](outside-the-workers.md#planning) and without.

With [shared plans](shared-plans.md), planners took 15.6 ms of a `quick` page where they had taken 23.6. Those are single runs on a busy host, in which the workers' 100 ms became 111 with no change to them.

## An unread output that mattered

Dropping a subquery's unread outputs also dropped `r.meter` from `LATERAL (SELECT r.meter, gen_random_uuid())`. The subquery was then uncorrelated, and gave
one value for 300 rows. No random check found that, since they cannot compare volatile values; the script of an earlier bug did. Only the subquery's own columns are dropped now.
