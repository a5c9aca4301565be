# A feed that waited for the slowest of 600 workers

## The problem

[On 600 workers](where-the-time-goes.md) a feed of 30,000 rows a second fell minutes behind. One session commits each second, so any commit of over a second is a debt.
It never showed on one host, and nothing said where a commit's time goes. So coordinators and workers now log each commit's steps (`--log berth=info,berth_writer=debug,berth_replication::commit=debug`).

Each column is one run of `bench/run monday fleet --with feed` on one cluster, with a billion rows. Hosts stole 2 to 9% of the workers' time, and in the second column **about half of one coordinator's.**

| ms: typical; p95 | The feed alone | 12 pages a second | The same with three sound coordinators | `berth.read_replicas` off | **The fix,** after a restart |
|---|---|---|---|---|---|
| Seconds | 40 | 420 | 120 | 60 | 150 |
| `BEGIN` and six `COPY`s | 144; 283 | 291; 1,691 | 246; 409 | 227; 595 | 295; 582 |
| Encoding and staging | 180; 289 | 234; 921 | 237; **3,733** | 207; 785 | 41; 72 |
| Of that, the flush until its quorums | 107; 159 | 205; 513 | 158; 660 | 155; 260 | none |
| The whole flush | 109; 159 | 240; 1,001 | 289; **3,953** | 177; 687 | none |
| Reading the version | 10; 20 | 20; 143 | 14; 49 | 9; 56 | 19; 58 |
| Links | 74; 104 | 113; 289 | 110; 1,071 | 110; 297 | 173; 317 |
| The catalog's append | 31; 57 | 51; 348 | 40; 106 | 26; 104 | 37; 123 |
| All of `COMMIT` | 309; 426 | 561; 2,177 | 596; **5,156** | 407; 1,309 | **331; 546** |
| **Late by, s** | 0.48; 0.85 | 60; given up | 49; 59 | 5.8; 11 | **0.67; 2.0** |

The steps' figures have some small commits of the queries' history among them. The last run began on cold workers, which its p95 is from: after 30 s it was 0.8 to 1.4 s.
It had no collapse of the relays, as the second and third had, so it does not show all that the fix is for.
[The second run](where-the-time-goes.md#the-second-run-for-031), with all other changes too, had a p95 of 0.91 s, and 0.75 s while 40 workers were cut off.

## The cause

**A transaction of over 1 MiB was a load, and a load's flush waits for every worker:** as long again as the quorums took, and 3 s more. That is right when flush follows flush, since a worker that is left behind must fetch the whole load later.
This feed has one flush, of 34 kB for each worker. Among 600 busy workers one is often slow, and then a commit took 3.3 s, of which its quorums needed 0.2 or 0.3.

A second cause is a coordinator that is short of CPU. The one that lost half of its time took about 3 s for a commit, spread over all steps, and the driver gives it every third. That is not mended.

## Wrong guesses

- **Read replicas, and the giant's voters.** A worker links in 5 ms, and the giant's voters in 50, beside queries that keep them 97% busy. With read replicas off the feed was late too.
  They are a cause only in that pages which succeed make workers busier than pages which are refused.
- **That every copy repeats a commit's lookups.** It does, in at most an eighth of a copy's CPU, and no commit waits for that.
- **Upkeep of 8,192 buckets.** The feed alone takes 9 of the 600 cores, with its seals.

## Options

| Option | |
|---|---|
| **Send the last rows with the links,** if no worker gets over 1 MiB, which a small commit may send it too | One round to 600 workers in place of two, which waits only for quorums. Nothing is read again to verify it. This is the last column |
| **A last flush gets no 3 s,** if all its messages are on their way at once (24 MiB for a worker) | For feeds that are too large for the first. The links follow on the same connection, so the slow worker misses nothing. It still waits as long again as the quorums took. Not timed |
| Send any last buffer with the links | Nothing would slow a loader to a slower replica's pace, and its messages would pile up on the coordinator |
| Remember between transactions who is behind | It was another worker each time |

A commit that lost the compare-and-swap sent its rows again with each new link. That was at most 1 MiB, and would now be 20 MB, so a worker that has said yes is sent only the links.
The workers with the most rows get their messages first, so that the giant's lookups overlap the sending. Neither was timed apart.

## What is left

The floor is about 50 ms: 3 MB from the client, three round trips of 2 ms, and the giant's lookups. Beside pages a commit took 630 ms on that cluster, and 410 on the second.

- **The `COPY`s are a third to a half of it.** They are 13 round trips to the client, and six reads of the version, at 10 to 20 ms each. A `REVOKE` binds the next statement, so each must read.
- **A commit sends 20 MB for 3 MB of rows.** Its 17,000 segments have two rows each, and about 400 bytes, most of them the summary. To encode them takes 170 ms of the coordinator's CPU.
  [One segment for each worker](cost-of-a-commit.md#what-is-left) would end both, and needs another stored format.
- Two silent machines in different zones stop every commit, since some bucket has a voter on each. That took up to 11 s while relays were flooded.
