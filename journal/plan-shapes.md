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

## What was left then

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

## Stencils

**They have been deleted,** since [they gained about 1% of a page](shortcuts.md). Their last commit is 13832dd0.

A query with a template still spent two fifths of its time on being parsed, bound, lowered and lifted, only to find that template.

| Option | Why it is right |
|---|---|
| Key on the tokens without their literals, and match those to the slots by value | Only if the binder never decides by a literal, and it does: by a number's digits, an interval's unit, `'today'` |
| **Cut each test of a column out of the text, and bind the rest and each test apart** | Neither part sees the other, but for the column's type |

The second also covers a window that is written another way, and a page's tiles share their tests. The hole is `<> $n`, from which nothing is inferred, and has no brackets of its own.
So if the skim cuts where the parser would not, as after the AND of a BETWEEN, the hole's subject is no bare column, and the query is planned whole.

One hole on a float, a numeric or a padded text makes the whole stencil unfit, and so does a parameter outside the tests. Such queries still have their shapes.

Replayed side by side, in two runs of two recordings, the later three fifths of the requests took 11 to 17% less. The first two fifths, which are mostly new, took 2% less to 5% more. All replies kept their bytes.

## Whole pages

Milliseconds of CPU for a page of `quick`, one tile at a time. Each is one run on a busy host. No change here touches the workers, so their column shows the noise.

| | Planners | Coordinators | Workers | Never seen: planners | Coordinators | Workers |
|---|---|---|---|---|---|---|
| Before | 23.6, 29.7 | 23.4, 26.5 | 100, 114 | 47.1 | 30.9 | 141 |
| [Shared plans](shared-plans.md), first templates and the small savings | 15.6, 15.6 | 26.9, 26.5 | 111, 113 | 42.2 | 32.2 | 146 |
| And stencils | 13.7 | 28.2 | 120 | 39.7 | 30.2 | 143 |

**We aimed at a quarter, and have a half.** Of a plan from a stencil, nearly half is now fragments, and nearly as much is import and distribution. No function has over 5%.

| Not built | Why |
|---|---|
| Patching a kept graph with a new window | Ranges, spelt-out days, rewrites of times, views, summaries and every estimate read the window. It would still need a graph for each size of window |
| Keeping compiled steps by their bytes | 5% of a planner's time |
| A list as one array in a fragment | 3%, and some on the workers |
| Link-time optimisation | **Untried,** for lack of a free machine. Calls between crates that only check the stack or pass an allocation on are 6% of the profile. It would need a profile of its own, since each test's program would be linked so too |

## An unread output that mattered

Dropping a subquery's unread outputs also dropped `r.meter` from `LATERAL (SELECT r.meter, gen_random_uuid())`. The subquery was then uncorrelated, and gave
one value for 300 rows. No random check found that, since they cannot compare volatile values; the script of an earlier bug did. Only the subquery's own columns are dropped now.
