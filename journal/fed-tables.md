# What a feed costs

## The problem

Monday's feed commits 1,000 rows a second into six keyed tables. That took 115 ms of CPU, as much as five tiles may.

Those rows become about 250 segments of four rows, each on three replicas. The rows themselves are a floor of about 10 ms: a microsecond each to write, three to find the row that one
replaces, and a few syncs and calls. **The rest goes by segments, and not by rows.** No function had over 3% of it.

With 30 million facts and nothing but the feed, on a busy host, in CPU ms a second:

| | Idle | Fed |
|---|---|---|
| Three workers | 18 | 139 |
| Two coordinators | 28 | 48 |
| Three members of etcd | 90 | 108 |

A third of the workers' time was lookups, and a third merged the tails.

## What we changed

`bench/run monday --up --with feed`, with the three builds side by side for a minute. These are the three workers' user CPU ms a second, in each quarter of it.

| | | |
|---|---|---|
| Before | 142, 127, 135, 140 | Each key read and decoded a page of 4,096 rows for each of its columns |
| Lookups take columns from the cache | 250, 131, 119, 125 | They also put there those that they keep reading. Their share of a profile fell from 34% to 17% |
| **And tails wait for their readers** | 113, 89, 98, 101 | With a check of each part's zone before its segment is touched, which was not timed apart |

We expected the second row to gain a sixth. It also has delete bitmaps in files, and the host was short of memory. Two runs in turn gave 139 and 111 with the kernel's time.

**What queries pay.** Nothing for bitmaps, which a replica derives as it links the commit. A tile over one day of 64 buckets took the workers 1.15 ms after 45 s of the feed, and 0.85 once that was
sealed. So a visit to a tail's segment costs about 2.3 µs, and a merge costs about 140.

[Merging at once](wide-commits.md) was best at 500 queries a second. But Monday scans a replica about five times a second, and some never. So a tail that deletes rows now waits until its scans have paid for a merge, or it has
eight links, or its feed pauses. We first let all tails wait. Those that only grow then differed between replicas at one head, which makes catching up dear, and two tests said so.

## What is left

The workers still take ten times the floor. Each segment is encoded, checksummed, parsed, linked, searched for, derived and merged by itself, with cold caches. To get near the floor, a commit's rows for one
worker would have to be one segment that its buckets share. That changes how a replica proves a head and how it is repaired, and was not built. Fewer buckets do the same today.
