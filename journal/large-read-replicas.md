# Read replicas of a large bucket

## The problem

[On 600 workers](where-the-time-goes.md) the giant account's bucket had an eighth of the rows, and its three voters were 99% of every tail. Three pages in four failed while the cluster was 83% idle.
A query fetched a read replica as it first needed one, so a bucket of over 2 GiB was given none. One host never showed that: `monday`'s giant is just under the limit.

## Options

| Option | For | Against |
|---|---|---|
| Raise the limit | One line | Queries wait 10 s for a copy that takes a minute, fail over, and ask again |
| **Copy it beforehand, and use a copy once it is ready** | No new format. The same fetch, and the same proof of a head | Each copy is whole, and a bucket of terabytes finds no disk for one |
| Thin copies, which fetch only the pages that their splits read | Costs by what is read, at any size | A segment must be able to lie elsewhere, for scans and for lookups of keys. An archive on an object store needs the same, so it should be built once, with that |
| Divide the bucket by a second key | All 600 workers could share it | Groups and joins by the bucket key would no longer be local, and the planner relies on that everywhere |

Only the second was built. The others have no numbers.

## The first form, and what was wrong with it

It had up to 29 copies, earned by demand as a small bucket's are, and made three at a time. That took the pages that fail from 76% to none, but only after four minutes, and two in five still took over 3 s.
A second run of that build on 600 workers showed why. The giant is 2.3 GB on disk and 14.8 GB as Arrow.

| What was seen | Cause |
|---|---|
| 20 read replicas after 80 s, and 31 after 130 s, small buckets' included | **Not the copying.** Each coordinator's own reads had to pay for each copy first, at 5 ns for a byte of Arrow: 32 s of CPU. `bench/run giant` had one copy after 56 s, of a bucket that takes a second to copy |
| With 32 copies, 20 were 90 to 98% busy, and the median worker 35% | An eighth of the rows lay on a twentieth of the cores |
| 116 of 135 wide scans had no skew split | Work was whole up to half a second, and nothing was split whose copies had a longer queue |
| Attempts of 0.2 to 1.1 s of CPU took 4 to 18 s | We take it that they passed 150 ms, and went to the background of a worker that had no time to spare |
| A copy decoded 60 MB a second, and another worker 0.3 | Each read any part of the bucket, through a cache of 1.2 GB |

**The floor.** Work follows the rows, so the bucket needs an eighth of the workers: 77. Each of them then has twice a plain worker's rows to read. A copy should decode a thirty-second of the bucket, and not all.
The voters need send each file three times at most, and no query need wait for a copy, since the size is known long before the first one comes.

## What it does now

| Change | Why this way |
|---|---|
| **A giant's copies stand by its size,** one for each worker's worth of its group's bytes, up to 96 | It is a function of the catalog, so a coordinator that restarts finds them all with its first call. Workers need report nothing |
| **Until it is read they follow only its seals** | A load's rows would otherwise go from the voters to every copy as commits, and then again as files |
| **Files pass down a tree,** each copy feeding two. One that lacks a file is waited for, since it is fetching the same files in the same order | Doubling takes five whole rounds for 74 copies, and this about the time to send two. Links still come from the voters and files are checked by name, so a copy trusts no other, and cannot bring back what a purge has erased |
| **Its work is split whatever the queues,** into pieces of 50 to 100 ms, up to 32. Splits by a key aim at 150 ms, up to 16, since each reads all the rows | A split by position adds next to no work |
| **Split `i` of `n` goes to a copy whose place is `i` modulo `n`,** and `n` is a power of two | A copy's cache then holds a stripe. Where there is a file for each split they go by files, and keep summaries |
| **With twelve copies ready the voters read none of it.** Work that two copies have failed goes to them | They are left to its commits and seals. A version that is older than the copies must not use up a query's tries |
| **A copy compacts its tail,** by the real watermark | It used to gather 32 commits, look each key up in all of them, and then take a voter's merged tail and look all of that up again |
| A worker keeps its place while it is slow, or down for under two minutes | One late probe used to start a copy on the next worker, and drop it again |
| A large bucket gets no copy unless it is 1.5 times its voters' part | On 24 workers the giant is 3.1 workers' worth, and had earned up to 21 copies. Each took a cache that was already too small, and copying was 8% of the workers' time late in one run |

A copy has every table of its group, so that no query can be sent to one that lacks its table. It is begun only where the free disk would hold it as Arrow, and is given up when less than a quarter of that is free.

## Measured on one host

`bench/run giant --seconds 100`: 48 workers, a third of 18 million keyed rows in one bucket, three clients, and 4,000 upserts a second into that bucket. Every answer's sum was checked.
Each column is one run, on a host with three to five times as much work as cores, and the last had the worst of that. So the times do not compare.

| | The first form | Standing copies, as many as double the disk | As it is now |
|---|---|---|---|
| Copies ready, after the first read | 1 at 56 s | 8 at 1.1 s, 11 at 98 s | 14 at 1.3 s |
| CPU s of a voter; a copy; another worker | 23.3; 9.7; 4.6 | 11.5; 10.0; 5.6 | 2.9; 5.2; 1.9 |
| The busiest of those over another worker | 5.1 | 2.1 | 2.7 |
| MB stored by a copy, and by a voter | 66, 64 | 63, 64 | 62, 62 |
| The load, s | 87 | 89 | 148 |
| Commits: median; longest, s | 0.05; 0.14 | 0.06; 0.16 | 0.08; 5.1 |
| Reads: answered; median, s | 1,450; 0.20 | 1,562; 0.19 | 522; 0.39 |

In the last column the voters read none of the giant, so the copies have more. We put its slow load and its stall of 5 s down to the host, and did not prove that:
a pair of runs side by side was given up at a load average of 285, when the new build had loaded and the old had not.
No read was refused. Stripes, summaries of many splits and the copies' compaction were not measured by themselves, and these caches held everything.

On twelve workers we paused each of five copies in turn, and emptied the other four. They were back in 4 to 8 s each time, with right answers meanwhile. That was a script, and is not kept as a test.

## Wrong guesses

- We blamed the four minutes on whole copies that came three at a time, and the feed's debt on the copies. The first was the rule of payment. The second was the coordinator: the giant's voters linked a commit in 46 ms.
- From 24 workers' tiles we reckoned that the giant needs 7 cores, and so let only as many copies stand as double the group's disk, which is 23. The run on 600 showed about 20 cores, on top of those workers' own.
- So we also thought summaries of many splits not worth building. They came for nothing with the stripes.

## What is left

- **The disk.** The copies of that giant take 170 GB, beside 75 GB for all the replicas, even if it is never read. Thin copies would take a thirty-second of that.
- A split by a key, as a join of two tables of facts has, reads the whole window on every copy, and keeps no summary.
- A split waits a second for a seal that is on its way down the tree, and then its stage starts again by values. We have not measured how often.
- A purge drops every copy of the table at each of its sweeps, and they are fetched again.
- A copy keeps its own buckets' reads, so it is twice as busy as the median worker.
