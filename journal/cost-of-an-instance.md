# The fixed cost of an instance: six things that did not pay

## The problem

With 600 workers on one host, a dashboard starts 200 instances of a quarter of a millisecond each. A quarter of all CPU went
to the workers' I/O threads and an eighth to coordinators. The profile was flat, and its hottest entries were functions such as
`epoll_wait` that do next to nothing, so we took it for cache and TLB misses in processes that had just woken.

## What was tried

The machines changed speed by up to 2x between runs, which hides any gain under about a tenth. Unless it says otherwise, a row is
600 workers on 32 cores, three runs, in queries a second.

| Idea | With | Without | Verdict |
|---|---|---|---|
| **Rounds** (`f0b4d55`, removed in `b7b6d97`): wide stages leave every 32 ms, so that one message carries several queries; replies were held for 2 ms of CPU as well | 287, 268, 301 | 307, 241, 364 | Nothing |
| Small instances run on the I/O thread, saving two wake-ups | 278, 293, 371 | the same | Perhaps 5%, by workers' CPU over coordinators'. It would hide a slow worker from its own meter |
| Huge pages for the heap | 217, 490, 292 | the same | Nothing that shows, for 5 to 7 GB more. [Larger workers](allocator.md) do gain |
| Link-time optimisation, one codegen unit | 324, 318, 389 | 313, 330, 352 | Within the noise. The binary is 41% smaller, and takes 25 minutes to build instead of 6 |
| Huge pages for the code (150 workers, 8 cores, two runs) | 481, 528 | 499, 471, on an older build; 511, 535 on the same, where the kernel had already given them | Nothing |
| The same addresses in every process, so that branch predictors carry over (the same set-up) | 533, 550 | 511, 535 | 3% at best, which is no reason to give up randomised addresses |

## The wrong guess

Rounds had gained 6 to 15% on 150 workers with one coordinator, and we took that for a quarter-size model of the real thing. It
is not. There one connection carries up to 180 messages a second. With 600 workers and three coordinators it carries 20, so a round
seldom finds two. Batching that comes for free, from a worker that finds several instances when it wakes, is worth a fifth, which is
why [the window](queueing.md) keeps a few for each.

## What would be next

Fewer instances. A table of 8,192 buckets x 3 on 600 workers cannot be read by fewer than 200 of them, however small it is. Copies of
a small table on a few workers would change that, at the price of reading it from other than its replicas. We have not built it.
