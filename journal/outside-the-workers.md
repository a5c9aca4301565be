# What a page costs outside the workers

## The problem

One tile at a time, a page of `quick` took about 60 ms of coordinators, planners and etcd, and the whole page was to come to 75. We aimed at 15, **and missed that by far.**

All figures are from one host that other work overloaded two to eight times, which about doubles them. Only pairs compare. The mart had 3 million rows, since these costs do not grow with it.

| A page of 6.1 tiles | ms | |
|---|---|---|
| etcd | 51 to 59 | A read of the version for nearly every tile, and 150 to 230 ms in an idle second |
| Coordinators | 40 to 42 | A quarter is their side of those reads, and an eighth is waking |
| Planners | 34 to 35 | 4.3 plans, of which 1.9 came from a shape |

## etcd

Three bare members on loopback, with one request each 10 ms, took these milliseconds of CPU:

| Go's threads | A linearizable read | A serializable one | A write |
|---|---|---|---|
| 32 | 2.3 to 2.7 | 0.8 | 4.6 |
| 2 | 1.7 to 2.0 | 0.7 | 4.5 |
| 1 | 1.6 to 1.7 | 0.6 | 3.0 |

An idle member works for three reasons. A round of heartbeats costs what a linearizable read does, and there were 17 a second. Each coordinator sent four requests a second through Raft's log,
at nine syncs each. And the probes made a TLS connection for each question about a status.

Members now have two threads, since one would stop for every page fault, and ten heartbeats a second, with the same election timeout. Probes keep their connection, and coordinators ask the leader.
Together that took an idle second from 232 and 238 ms to 133 and 141, and etcd's part of a page down by 28%. We did not time them apart.

### A read without etcd

No setting brings a linearizable read under 1.6 ms, since it wakes all three members. Keepers answer for about 0.1 ms each, and are asked anyway. So we looked for a read that needs only them.

| Option | Would save of a page (*arithmetic*) | Why it was not built |
|---|---|---|
| All keepers answer from the runs that the term names, with no later promise or entry | 15 ms | It proves freshness unless a repair has done without every one of those runs. One may: after all keepers have moved or been replaced, while the old ones still run and only this coordinator reaches them. etcd is then the only node that both sides meet |
| The same, and such a repair waits a second, in which the reader must have heard etcd | 15 ms | A clock would decide an answer |
| The same, and such a repair waits for every coordinator's word | 15 ms | A cluster that crashes and comes back at new addresses would wait for an operator |
| A serializable read of one member, and such a repair waits until every member has its ballot | 9 ms | It needs no clock, and costs availability only if a member is silent just then. But a coordinator may not know all members, and reads would go on for a while without a majority of them. [We weighed it later](cold-code.md#the-version-is-still-read-from-etcd) |
| A page's tiles wait for each other's planning, and share a read | None one at a time; a fifth of the reads otherwise | With two coordinators, each has only three of a page's tiles |

## Planning

We replayed one planner's recorded requests to each build in turn. The profile is flat: the optimiser 31%, fragments 15%, lowering 10%, shapes 8%, distribution 7%, parsing and import 5% each, and binding 4%.
Lists of hundreds of accounts were a fifth of the plans and 30% of the time. A tile with no join still took two thirds of the median.

| Change | ms for a plan |
|---|---|
| Before | 7.25 |
| A rule runs only while the plan has its subject. The audit looks for subqueries only if there were some. Expressions that the simplifier has left alone are not shown to it again | 6.89 |
| And all code on huge pages, as an experiment | 6.69 |

All 1,109 distinct tiles kept their plans, and `tests/sql/test_idle_rules.py` holds random queries to the same. An idle planner also read its own memory from `/proc` ten times a second, which was half of its 10 ms a second.

## What we got wrong

- We blamed cold caches, since a plan costs more in a cluster than the old figures said. Requests without a pause were only 7% cheaper than with one, and huge pages gave 3%.
- We expected a quarter from the optimiser's idle rules. They were cheap: the time is in the few that copy every expression.
- We suspected changing comments, and statistics that move. A comment before a statement never reached the planner, and a plan is kept until its table has doubled.

## What is left

Only a plan that is not made is cheap. Moved windows and `now()` cause three plans in five (*arithmetic*), and differ from a kept plan only in two instants.
But those reach pruning, estimates, views, the days that are spelt out and the encoded filters, so [a graph cannot simply be patched](plan-shapes.md#where-to-put-the-slots).
