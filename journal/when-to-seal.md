# When to seal, and on how many threads

## The problem

A bucket was sealed at 16 MiB or after an hour. Monday's feed brings a bucket a few rows a second, so its tails grew through every run. Nothing summarises a tail,
and every commit looks its keys up in it. The controller also visited every bucket of every table twice a second, and a feed's seals queued behind those of idle tables.

## A fed bucket is sealed once a minute

| Option | |
|---|---|
| A smaller `seal-bytes` | The right size depends on the feed's rate, and loads would make small files. |
| `seal-after` of a minute | Every table that a job makes and soon drops would be sealed too. |
| Each bucket by its own clock | Two changes of the catalog for each table in every round, beside the commits. |
| **Buckets that grew in eight rounds, at their table's beat** | Two changes a minute for a table. Tables' beats are spread by the golden ratio. |

Only the last was built. Monday's `quick` mart with its feed alone (`bench/run monday --up --with feed`), both builds at once on a busy host, one run:

| In the minute that ends at | 2 min | 4 | 6 | 8 |
|---|---|---|---|---|
| Tails before, MB | 7 to 14 | 21 to 28 | 35 to 41 | 49 to 55 |
| **After** | 2.1 to 5.1 | 2.1 to 4.7 | 2.0 to 4.7 | 2.2 to 4.9 |
| Written by all workers before, MB | 87 | 100 | 109 | 117 |
| After | 87 | 95 | 103 | 119 |
| Their CPU seconds before | 10.6 | 11.8 | 12.3 | 12.5 |
| After, with replication compiled without optimisation | 14.9 | 16.0 | 15.7 | 15.8 |

So 760 replicas' seals a minute cost at most 4 s of 180, and no more writes: the tail's merges become fewer. The 7,551 files of their own became 7,557.
The merge policy needed no change, since a small file takes in only those that are at most three times its size.

**What it costs elsewhere.** Late rows make each young file span all five years, so no range of time skips it. Each fed bucket has a few of them, and one is new every minute.

A seal writes its bucket's whole manifest, so a bucket lets a beat pass for each 32 GiB that it holds. That figure is arithmetic: about 0.5 kB a second for each replica.

## A change of leader

A short run with faults ended with more unsealed bytes than it began with: 6.3 MB against 5.2. In ten minutes of `quick` at 6 pages a second, tails did not grow: they rose and fell between 2 and 5.5 MB.
But when the leading coordinator was killed, tables missed their beats, and tails doubled. Beats counted from a leader's first round, and it took every tail for new, and let it rest for half a beat.

| The leader is killed at 360 s, and is back at 371 | Most MB before | Most after | Under 5 MB again at |
|---|---|---|---|
| As it was | 5.5 | 10.6 | 457 s |
| Beats count from 1970, and every coordinator follows the tails | 4.9 | 9.6 | 461 s |
| **And the tails that one finds when it starts need no rest** | 4.9 | **4.7** | It never rose |

One run each, leaving out the first minute. The first two shared their cores with compilers, and had 51 and 244 of 3,921 pages refused as busy. The third had a quieter host, and none.
The second row was our wrong guess that the other coordinator keeps the lead. It sealed on time at 365 s, but then two beats were missed, as they would be if the one that came back had taken the lead again.
A beat is still missed if it falls in the first eight rounds of a leader that has just started, since that cannot yet tell a fed tail from an idle one.
A coordinator looks for the tails to find as it starts, and not in its first round. Otherwise a feed that began in that half second was sealed after as little as four seconds.

## The controller

It keeps the tables that have tails, and looks at a table's buckets only when the catalog says that it has changed. Tails that are merely old leave half of the free places to the others.

## A giant bucket

We had meant to give each thread some partitions. But a load in order of time has one partition in its tail. So threads take runs of the tail's segments, and share the list of files under a lock.
A seal takes only the builders that are idle, so its memory stays within their quarter of the cache. There are now half as many builders as cores, and not a quarter.

| `bench/run seals --only giant`: rows | Seconds before | After | CPU seconds before | After |
|---|---|---|---|---|
| 0.2 million | 1.1 | 1.3 | 0.13 | 0.13 |
| 2 million | 7.8 | 3.7 | 1.2 | 1.1 |
| 20 million | 28.5 | 2.8 | 8.6 | 7.3 |

One run each, with eight cores a worker. The host was overloaded, unevenly, so the times before say little. What holds is that 7.3 s of CPU fitted into 2.8 s, on four threads. A worker of one core gains nothing.

## Slowing a load

Only commits add to what can be sealed, so a load waits at its commit. Waiting at each flush would hold memory, and would miss the rows that workers stage.
It waits no longer than its own rows would take at 8 MB a second. So a feed beside it hardly waits, and a seal that is stuck cannot stop it for ever.
Five such loads into one bucket can still outrun one thread. The rule has a unit test, and was not run at the size where it begins.
