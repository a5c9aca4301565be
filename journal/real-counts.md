# Two runs at the real counts

**The problem.** The model of 900 TB was arithmetic over a billion rows. At that size a worker has 26 billion rows, and analysts make thousands of tables. Costs that grow with either had been
mended one by one, but nothing had put them together under traffic and faults. Narrow rows that compress well give the real counts on one host. They say nothing of disks or networks.

Unless it says otherwise, a figure is of one run of a release build on an idle 32-core EPYC. Every answer was checked, and none was wrong.

## A full worker

`bench/run billions`: three workers of ten threads each hold all 41 buckets, one of them 50 times the rest, in daily partitions. Twenty queries a second read one or two days of all accounts,
or up to five years of one. Each second, a commit adds 2,000 rows and changes 50 of any age.

| | `--days 456` | 1,826 days |
|---|---|---|
| Live rows on each worker | 2.5 billion | **10.06 billion** |
| The load, until sealed | 134 s, 0.98 µs of CPU a row | 472 s, 0.70 µs |
| Deleting a twentieth | 159 s, 19 µs a deleted row | 219 s, 3.9 µs |
| Reading every row | 1.1 s | 3.8 s, 6.6 ns a row |
| A worker's disk; most memory, of 14 GiB | 0.9 GB; 7.6 GiB | 4.1 GiB; 8.4 GiB |
| A start | 3.2 s, cold, a minute after the deletes | **None was ready after 120 s,** right after the deletes |

**The full run ended at that start,** which lay between `--only load` and the rest. So traffic and faults have been run only at a quarter of the size, with 39,000 segments on a worker. Nothing failed there:

| Phase | Seconds | Queries' p50, p95, ms | Commits' p95, ms |
|---|---|---|---|
| No fault | 64 | 14, 31 | 60 |
| One worker killed | 5 | 15, 72 | 60 |
| Its cold start | 3.2 | 15, 35 | 45 |
| Its refill from nothing | 4.7 | 22, **230** | 76 |
| Afterwards | 16 | 14, 29 | 56 |

### Tombstones never made a tail large

A tail's size was that of the rows that it added. So deletes were sealed only by age or as a feed, and a bucket of 150 GB lets five minutes pass for that. A worker that starts looks up all of a tail's
tombstones before it listens, with one thread for each bucket. The giant's tail could have had 290 million, and each worker used about one core for those two minutes.
We have no profile of that start. **We had seen the cause earlier,** as a start of 7 s among 23 million rows, and judged it harmless: that guess forgot the giant bucket.

| Option | Why not, or why |
|---|---|
| Listen first, and derive in the background | Not built. The bucket would be unreadable for as long, on every replica that has restarted |
| Seal large buckets as often as small ones | Not built. One large `DELETE` is no feed, and would still wait for an hour |
| **Count segments of 64 KiB of tombstones or more toward the tail's size** | They are then sealed and paced as a load is. The full run has not been repeated with it |

### What else it showed

- **Keyed loads sorted and hashed rows that were in order.** Sorting was a third of a load's profile, since a shuffle delivers long runs out of turn. Those are now merged. Hashing keys was then a third, on every replica and again after each lost race.
  Keys that ascend are now known to be distinct, and their zones rule other segments out. The table's first column has the merge and keeps the zones between races, and its second has all three.
- **Twenty sessions that delete from the same buckets cost six times the CPU of one,** since each loser of a race looks its keys up again. The benchmark now uses two, which is most of the gain in the table.
  A lookup also went through all of a day's keys for each row group, which was 15% of that profile. It now searches by each leading column. Neither has a figure of its own.
- **A refill's 230 ms** is about the 200 ms for which a lagging replica waits before it refuses. It refused at once only while it copied large files, and these were small. It now does for pages of small ones too. That is not measured at size.
- A worker wrote 31 MB in the minute without faults, for 145,000 changed rows. Each seal lists all of its bucket's files.

## A lost zone

`bench/run zone`: 600 workers and three coordinators hold 5,000 tables. Of those, 480 have 256 buckets and 20 have 8,192. There are 100 queries and 20 commits a second. Then 200 workers are killed and lose their disks.
No query or commit failed in either of two runs, which had `--seconds` 21 and 15. Afterwards all tables were read with a second zone down.

| Phase | Seconds | Coordinators' cores | Queries' p95, ms | Commits' p95, ms |
|---|---|---|---|---|
| No tables | | 0.54, 0.72 | | |
| Making them | 56, 58 | 3.6, 3.7 | | |
| Idle | | 0.41, 0.45 | | |
| No fault | | 1.1, 1.2 | 14, 15 | 27, 28 |
| The zone is lost | 8, 6 | 1.4, 1.4 | 16, 18 | 31, 48 |
| Without it | 21, 15 | 1.3, 1.3 | 13, 13 | 28, 30 |
| 200 empty workers start and refill | 24, 14 | 3.3, 1.8 | **701, 2,597** | **1,556, 4,485** |
| Afterwards | | 2.1, 1.3 | 16, 15 | 33, 33 |

Idle tables cost nothing that can be told from the cost of 600 workers' heartbeats. A coordinator had 331 MiB at most, and a worker 86.

In the first run, about half of the coordinators' profile during the refill was the search for moves. Any restart had all 5,000 bucket maps searched again, and 76 heartbeats timed out.
A restart now has none searched, an even map is known by its counts, and the loop yields between maps. The second run has that: the refill is shorter, and no heartbeat was logged as late among its commonest warnings.
**Its latencies during the refill are worse.** Workers then took 24 of the 32 cores, and the machine waited 96 s for its host's processors, against 22 s. We take those for the cause, and have not proved it.

## What is left

| Cost | Why it stays |
|---|---|
| Manifests and keepers' checkpoints are written whole | Each needs a new stored format. [The model](../docs/performance.md#a-model-of-900-tb) says where they give way |
| The check for purges visits every table | It does not show in an idle coordinator's profile at 5,000 |
| About 4 kB for each replica is outside `cache` | A worker of 600 has about 1,500 replicas of these tables |
