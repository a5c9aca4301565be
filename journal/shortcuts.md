# What each shortcut gains on whole pages

## The problem

0.3.0 added five shortcuts, and eight of its bugs were in them. Each had been timed on queries that suit it, and mostly on a busy host. None had been turned off by itself under whole pages.

The rule was set beforehand: delete one that gains under 3% of a page in every set-up, and under a half on its own queries.

## The method

`bench/run monday SETUP --singly --seed 4103` at b5564a42, on 32 cores of an AMD EPYC with nothing else running. Six copies ran side by side on five cores each: one as it is, and one with each shortcut off.
A shortcut's *own* tiles are those whose `EXPLAIN` names it. No answer that was checked was wrong. The same work differs by up to 4% between two sets of cores, so what only touches planning is judged by the planners' and coordinators' own time.

| CPU ms a page | `quick`, 500 pages, two runs | Never seen, 300 | `dense`, 300 | The real size, 100, two runs |
|---|---|---|---|---|
| All on | 166, 174 | 190 | 215 | 2,097, 2,165 |
| Without proofs | **316, 330** | 199 | **372** | not ended in 7 minutes; **3,260**, with 5 tiles failed |
| Without key bitmaps | 168, 176 | 197 | **250** | 2,107, 2,229 |
| Without borrowed columns | *151, 166* | *180* | *212* | *1,892, 1,917* |
| Without stencils | 166, 175 | 184 | 221 | 2,105, 2,174 |
| Without authors | 169, 182 | 188 | 223 | 2,041, 2,077 |

| Its own tiles, ms a page: on; off | `quick` | Never seen | `dense` | The real size |
|---|---|---|---|---|
| Proofs | 38; 202 | 20; 30 | 63; 222 | 671; 2,088 |
| Key bitmaps | 12; 17 | 19; 27 | 13; 45 | 301; 573 |
| Borrowed columns | 29; *26* | 10; *8* | 25; 28 | 607; *428* |

| Planners and coordinators, ms a page | `quick` | Never seen | `dense` | The real size |
|---|---|---|---|---|
| All on | 38.9, 40.6 | 64.9 | 34.4 | 106, 110 |
| Without stencils | 40.6, 43.0 | 61.9 | 36.8 | 106, 113 |
| Without authors | 43.8, 47.1 | 63.3 | 38.7 | 107, 111 |

## The verdicts

| | | |
|---|---|---|
| [Proofs](proven-keys.md) | Kept | They halve a page. We had taken them for a few percent, like the rest |
| [Key bitmaps](key-bitmaps.md) | Kept | 14% in `dense`. At the real size their own tiles gain 270 ms, though the whole page shows less. We did not find out why |
| [Authors](shared-plans.md) | Kept, barely | 3.0 and 3.7% of `quick`, and more as the workers' part shrinks |
| [Stencils](plan-shapes.md#stencils) | **Deleted.** Their last commit is 13832dd0 | At most 1.4% of a page, and a sixth of a planner's time |
| [Borrowed columns](borrowed-columns.md) | **Deleted.** Their last commit is 6e85a5cd | They *cost* up to 11% of a page |

**Why borrowed columns lost.** A column costs two or three joins to make, and most are read once or twice: summaries have already spared the repeats, and each replica makes its own.
Beside jobs they were also what filled the summaries' disk, with 70 to 80 MB a worker in two minutes, against 8 MB of partials. Eight jobs took 52.5 s of CPU with them, and 40.6 without.

**What is given up.** One join that is repeated over unchanged tables with `berth.query_cache = off`, or under ever new filters, took about a third of its time from the second run on.
Making a column only at its second or third use would keep that. It would be one more guess about the future, for a mechanism that has had a wrong answer, a leak and a failure for lack of memory.
