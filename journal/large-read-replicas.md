# Read replicas of a large bucket

## The problem

[On 600 workers](where-the-time-goes.md) the giant account's bucket had an eighth of the rows, and its three voters were 99% of every tail. Three pages in four failed while the cluster was 83% idle.
A query fetched a read replica as it first needed one, so a bucket of over 2 GiB was given none. One host never showed that: `monday`'s giant is just under the limit.

## Options

| Option | For | Against |
|---|---|---|
| Raise the limit | One line | Queries wait 10 s for a copy that takes a minute, fail over, and ask again |
| **Copy it beforehand, and use a copy once it is ready** | No new format. The same fetch, and the same proof of a head | Each copy is whole, so at most 32 cores share it, and a bucket of terabytes hardly pays for one |
| Thin copies, which fetch only the pages that their splits read | Costs by what is read, at any size | A segment must be able to lie elsewhere, for scans and for lookups of keys. An archive on an object store needs the same, so it should be built once, with that |
| Divide the bucket by a second key | All 600 workers could share it | Groups and joins by the bucket key would no longer be local, and the planner relies on that everywhere |

Only the second was built. The others have no numbers. By itself it took the pages that fail on 600 workers from 76% to none, after four minutes of copying, and no worker has over 8% of the tail.
In the same runs the feed fell far behind, which may be its doing: see [what stands in the way](where-the-time-goes.md#what-stands-in-the-way).

## How it works

The rule for how many copies a bucket has earned is unchanged. A large bucket's demand fades in a minute, and not in 5 s, since its copies are dear.
Each coordinator asks each chosen worker once a second to hold the newest heads and seals. That also keeps the tail off a query's path, and the copy from expiring.

- A copy has every table of its group, so that no query can be sent to one that lacks its table.
- Copies are not paced, but only three are made at a time. At a repair's pace of 32 MB/s, 29 copies of 3 GB would take a quarter of an hour.
- Work of over half a second is split among the copies, even if whole it would leave a summary. One miss of the giant on one core took up to 22 s.
