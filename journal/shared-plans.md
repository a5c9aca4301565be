# One coordinator plans for all

## The problem

Planners took 24 ms of a `quick` page of 159, which was to come to 61. We counted why each plan is made, by playing the workload's texts against the caches' rules. The cluster's own count was 4.28.

| Plans for a page of 6.3 tiles | Two coordinators, 300 pages | One | Two, 3,000 pages | One |
|---|---|---|---|---|
| A moved window | 1.82 | 1.81 | 1.90 | 1.90 |
| Other values in the filters | 0.77 | 0.77 | 1.04 | 1.04 |
| A dashboard never seen | 0.31 | 0.31 | 0.31 | 0.31 |
| The same text, with `now()` | 0.26 | 0.36 | 0.29 | 0.39 |
| **The same text, on another coordinator** | **1.02** | | **0.89** | |
| All | 4.18 | 3.25 | 4.43 | 3.63 |
| Of those, the first of their shape there | 1.55 | 0.61 | 1.23 | 0.60 |

So a quarter of the plans, and three optimisations in five, were made only because a balancer deals a page's tiles out. Each further coordinator adds to both. Plans made again for a claim that was not proven are within the remaining 0.1.

## Options

| Option | Shares texts | Shares shapes | Cost |
|---|---|---|---|
| Send each new plan to all coordinators | Yes | No | A message to each, for every plan. Nothing waits |
| Send the whole query to one coordinator | Yes | Yes | Its rows, its cancel and its memory pass through two |
| **Send the planner's job to one coordinator** | Yes | Yes | A round trip for each plan, and a wait if that one is paused |

We built the last. A query's *family* is its text up to the first WHERE, without constants. The whole text would not do, since one tile writes its window in several ways, and gains and loses filters.
The family's *author* is chosen by rendezvous hashing.

**The author does not plan for itself.** It gets the job as the caller's own planner would, with the caller's policies, views and clock. It declines unless a digest of its definitions of the tables is the caller's.
So a transaction's own DDL, an old snapshot and an author that is behind need no case of their own. It keeps replies by the job and that digest.

It has only the quick budget for a guest, and passes on no error: the caller then plans, and words the error itself. The caller waits for 100 ms at most, and leaves a late author alone for a second.
A family that comes within 50 ms of its last is planned where it is, or lookups by key would all be planned by one coordinator.

The same scattering happened inside a coordinator, since a page's tiles arrive together and took whichever planner was idle. A statement now waits up to 4 ms for the planner that last had its family.

## Results

Of 4.29 plans for a page, 2.05 came from the other coordinator, and 0.88 were kept replies, which no planner saw. The calls cost coordinators up to 1 ms a page.
We did not time this apart from [the templates of first queries](plan-shapes.md#whole-pages), where the figures of both are.

A run with real distances between coordinators was not made. A new text then takes one more round trip.
