# Bounds on functions

## The problem

From outside, at 5970c6f, one statement ended every worker (`approx_percentile_cont` with 10¹⁵ centroids, spread by
retries), one took workers with limits of 768 MiB past 2,500 (`array_agg(body) OVER ()`), and one ran on 30 s after its
cancel (`levenshtein` of long texts) while `/healthz` said ok. We guarded about a dozen functions by name, and every other was free.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The allocator refuses | A failed allocation aborts a Rust process, and an allocator must not unwind |
| A process for each query | Workers share their cache and their decoded bodies between queries that last milliseconds. Planning, which shares little, [does run so](../docs/limits.md#planning) |
| Our own interruptible copy of each function | About 200 of them, and the next one is unguarded again |
| A declared bound, without which a function is refused | |

## How it works

[`sql/src/bounds`](../crates/sql/src/bounds/mod.rs) sorts functions into under twenty kinds, each with a formula for bytes and steps.
The formulas are pessimistic. That is affordable because a batch that could cost too much is halved, down to one row, and only
what a part really gave stays charged. The cancel is looked at between parts.

Functions of fixed-width values, such as arithmetic, are not wrapped at all. The others pay a pass over their arguments' lengths for each batch, as
do text columns that come from a scan or a join. A thread may hold 16 MiB without touching the query's pool. What this
costs a dashboard has not been measured.

Stopping is not enough: a batch of slow calls holds its thread until the timeout. An expression cannot yield, so after about 60 ms
in one poll the thread [starts another in its place](../crates/worker/src/run_queue.rs) and goes on at a low priority.

## What the enumeration found

`engine/tests/extremes` takes the functions from the session, finds their signatures by trying types, and calls them with extreme
constants and columns, under a limit of 64 MiB and a counting allocator. We thought that bounding the calls would be most of it.
With every call bounded, it still found these:

| Statement | Peak | Cause |
|---|---|---|
| `ROW(s, repeat('a', 1000000))` | 1,961 MiB | Our own shortcut computed it once for each value of `s`, within the bound, and then copied it to every row |
| `string_agg(s, ... ORDER BY ...)` by group | 1,953 MiB | A batch of views of one long text is small until something copies it. Inputs and joins now give portions of 8 MiB |
| `array_element(range(200000, 400000), n)` | 937 MiB | Each part's result kept the room that its builder had reserved |
| A window with `ORDER BY` over repeated text | 261 MiB | DataFusion's sort counts shared buffers once, and copies each value when it spills |
| `unnest(range(200000))` beside a small array | over 3 GiB asked for | Arrow's `take` makes room by the average row, and counts the items that a slice has left out |
| `substr(repeat('a', 1000000), n)` | 171 MiB in 40 ms | Empty views kept each part's copy of the constant alive. Only a run of 1,000 calls a function met it; the default is 40. A later run of 400 met the same inside arrays, so there may be more |
| `string_agg` or `array_agg` with `ORDER BY`, by group, of 2,048 texts of 50 KB | 225 MiB | DataFusion merges spilled runs into batches of 8,192 rows, and reserves nothing while one fills. Sorts and aggregates now choose their batch size by the first rows that they read, so wide rows that follow narrow ones can still overshoot. We first guessed at the copies that an aggregate makes to spill, and charged it three times over, which changed nothing |
| `array_repeat(m, 300000)` of a column of maps | over 3 GiB asked for | Not found; it is refused. Runs that cancel after 150 ms missed it, and one that waits 500 ms met it |

Two wrong guesses:

- At first a batch whose results did not fit failed the query. That refused `INSERT ... SELECT repeat(md5(n), 2000)` of 1,500 rows
  on a small worker, which had worked by overshooting. So a select list now takes fewer rows at a time.
- Finding all matches of a pattern such as `.*x|a` is quadratic, and the first bound said so. It would have refused to trim
  a text of some tens of KB. The search now looks at the cancel between matches.

## Operators that multiply

With every function bounded, a check from outside still ended all workers with one statement: `GROUP BY CUBE` of twelve keys
grew workers limited to 768 MiB to 15 GB and more, and ran on for 20 s after its timeout. No call in it is costly. DataFusion takes a batch of
8,192 rows through all 4,096 grouping sets before it reserves memory or yields. Hundreds of aggregates or window functions do the same.

| Option | Why not |
|---|---|
| Fewer grouping sets, calls and columns in a statement | PostgreSQL takes them, and it is their product that costs |
| Smaller batches for all | Dashboards would pay |
| Compute an aggregate's arguments twice, first to measure them | A volatile argument can differ the second time |
| Each operator's [expansion](../crates/exec/src/bounds/expansion.rs), known from the plan, sizes the portions that it reads | |

An ordinary aggregate's batch is one portion, and finding that out is a multiplication. Accumulators are wrapped only if they keep values, or
have grouping sets. What this costs by itself has not been measured. With every change from 5970c6f to here, freight was as fast on 4 workers, and [16% slower on 600](one-host.md#a-cache-of-a-twentieth-of-the-data).

Portions mended the cubes at once. We then tried about 45 statements of the kind on three workers limited to 768 + 64 MiB, on a busy host, and
found four more causes:

| Statement | Peak before | After | Cause |
|---|---|---|---|
| 400 filtered `max` of 3 KB texts | 1,749 MiB | 976 MiB | Freed pages. The allocator's check counted only allocations of 256 KiB or more, and these are all smaller. With pages given back at once, the peak was 412 MiB |
| 500 times `b \|\| n` in a select list | 1,091 MiB | 438 MiB | Our shortcut for repeated values dropped the array that was charged, and kept its text |
| An ordered `string_agg` that just fits | 1,123 MiB | 601 MiB | The result is copied twice from the state, after the last reservation |
| A cube of 100 percentiles, for 20 s | 1,172 MiB | 586 MiB | Arrow counts a slice of lists as the whole. The exchange halved each batch down to single rows, and kept 600 arrays for each |

The last also ran on for 7 s after its timeout, within one portion: DataFusion's adapter visits every group for every set. So
accumulators look at the cancel.

Five cubes at once still peaked at 1,017 to 1,226 MiB. DataFusion gives up its reservation when it flushes, and other queries took that memory
while the flushed groups were still being read. With those reserved, four runs peaked at 929 MiB at most.

Wrong guesses: we took the 400 aggregates for a matter of portions, though they had them already, and blamed the 500 concatenations
on the top N above them. DataFusion's top N does build a condition of keys² parts, so with more than 32 keys it is now a sort and a limit.

The next check from outside saw 1,112 MiB, with five statements at once that build and drop texts of 30 KB. Twelve of them on eight threads
reached 1,251 MiB. There were three causes:

| Mended | Peak, with 12 statements on 8 threads | With 5 on 2 |
|---|---|---|
| A long poll runs on a further thread, and each had the 16 MiB that a thread may hold unreserved. Now it reserves all that it holds | 1,212 MiB | 1,075 MiB |
| Threads took pages faster than one purge gave them back. Now a large allocation waits for the purge | 854 to 989 MiB | 896 to 1,142 MiB |
| The allocator purged only once it was over its limit, so one allocation of 250 MB began just under it. Now that allocation counts | 848 to 907 MiB | 856 to 935 MiB |

We had guessed that the first was all of it. With pages given back at once it was worth about 120 MiB, and freed pages hid that.

What is left: rows that wait between two operators are charged to nobody, so they grow with the number of drivers. Five of the 500
concatenations at once, under a top N, peaked at 1,149 MiB, and at 1,045 once a select list's slice was cut from 24 MiB to a portion. The limit with its
room is 1,088 MiB, so more such statements at once could pass it. [They are counted now.](bugs/r10_worker_memory_grows_with_queries.md)

## Two deaths

If all that fails, a query must not be passed from one worker to the next as they die. The hard part is to tell a death. A
paused or cut-off worker is silent, one that was dead before refuses the connection, and one that stops has said so. A death
closes an open connection, and a second dial is then refused. A machine that loses power looks like a partition, and is not counted.

Counting every death would fail all queries in flight when a zone goes down. So deaths in one zone within a second count once,
but only for attempts that were sent before the first: otherwise a query could work its way through a cluster of one zone. The price
is that a long query fails if two workers are killed under it for reasons of their own. It also cannot save the workers that got its first attempts.
The guard has since been made to [ask for evidence](bugs/p1_two_restarts_fail_a_query.md), and [for more](bugs/zone_outage_blamed_on_a_query.md).
