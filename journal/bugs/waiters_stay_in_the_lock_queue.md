# Commits that gave up stayed in the lock queue, and thousands of waiters starved each other

**Who found it.** Reproductions from outside, with bursts of one-row updates.

**How it showed.** After a burst had outlasted its `statement_timeout`, the table took no commit, though the cluster was idle. Of 6,000 updates at once with no timeout, nine in ten got `58000` after two minutes.

**Cause.** Only a later commit or the watermark took a request out of the queue. Each new commit waited half a second for each that was left, from the start. Nothing bounded the waiters, and each walked the whole queue every 3 ms.

**Fix.** `catalog/src/lock_line.rs`.

- A waiter holds a `LockPlace`, and dropping it leaves the queue. That goes for moves and changes of layout too.
- A coordinator has four commits to a table in the queue. Up to 1,024 more sleep in a line, for up to 100 s. The rest get `53000`.
- Every coordinator takes out a request that has been first for far longer than its timeout, so those of a dead coordinator go too.

**What that broke.** A tester from outside found that a large `DELETE` never committed beside one `INSERT` every 4 s. Its timeout is cut to 5 s, and it was taken out while it worked, so the next rival did not wait at all. With etcd 0.2 s away, small commits were taken out in the same way, and the queue was unfair and half as fast. A request is now taken out after twelve timeouts, which is 6 to 60 s. Each rival still waits one timeout for it, from its own arrival.

| Weighed | Outcome |
|---|---|
| A new kind of change for leaving | It could not be written before `FINISH UPGRADE`. Finishing no moves already does just that, in every release |
| A bound on the catalog's queue alone | A dead coordinator would leave that many requests, and every waiter would still poll |
| Four permits, held until the commit ends | Four slow commits, which others pass over today, would stop the line |

**Test.** `tests/test_commit_bursts.py`, `catalog/tests/lock_queue.rs`, and the one in `catalog/src/lock_queue.rs`.

**Cost.** A queued commit that gives up appends one more change. No format changes.
