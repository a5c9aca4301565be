# Checking the promises from outside

The simulation covers the state machines. It cannot see sockets, disks, etcd or the allocator, so a second check
runs real processes, written by someone who had written none of them. The promises were listed first, from the
requirements and the documents, and that list is now [docs/guarantees.md](../docs/guarantees.md): exact answers, one
fresh version, whole and lasting commits, clear errors, 99.9% success with one worker down, no hang, no leak, and
bounded memory.

## How an answer is held to one version

Returning all rows would make reads slower as a run goes on, and a count alone cannot tell a lost batch from one
still in flight. So each writer commits numbered batches to its own stream, and a query returns each stream's last
number with a count and a sum of random tokens. That names the version that the answer claims to be, and DuckDB says
what that version's answer is. A commit of unknown outcome may land after the writer's next one, so the writer then
starts a new stream. The joins are outer ones, because an inner join hides a stale side.

## Figures

All on one 32-core host that other work kept at a load average of 120 to 580, so the times say little. The runs are
of different builds, as fixes went in; seed 21 is of `712ec85`, at a load of 30 to 65. No run had a wrong, stale or partial answer, a lost
commit or a leak.

| Workers | Seed | Faults | Answers checked | Commits confirmed | Queries failed with one worker down | Verdict |
|---|---|---|---|---|---|---|
| 12 | 2 | 92 | 86,378 | 2,458 | 0 of 13,913 | etcd stopped on a damaged log |
| 12 | 4 | 162 | 196,806 | 4,814 | 0 of 14,585 | a coordinator gave up at start; cut short by the harness |
| 12 | 5 | 130 | 175,782 | 4,307 | 0 of 21,287 | all held |
| 12 | 6 | 160 | 172,506 | 4,344 | 0 of 21,132 | all held |
| 12 | 7 | 113 | 71,685 | 2,085 | 0 of 5,268 | cut short by the harness |
| 12 | 21 | 206 | 427,029 | 7,046 | 0 of 138,126 | all held |
| 12 | 31 | 189 | 272,006 | 5,867 | 0 of 52,976 | all held; of about `c7e7897` |
| 600 | 11 | 99 | 8,717 | 438 | 8 of 1,935 | **5 time-outs, and under 99.9%** |
| 600 | 11 | 49 | 2,000 | 69 | 11 of 777 | **11 time-outs, and under 99.9%**; stopped before its last census |
| 600 | 11 | 101 | 40,131 | 2,867 | 0 of 10,579 | all held |
| 600 | 11 | 153 | 57,851 | 4,213 | 0 of 14,194 | **etcd lost its quorum for good**; of `fdf6160` |
| 600 | 11 | 153 | 44,227 | 3,652 | 0 of 11,843 | **the same,** in the same round; of `591462d` |
| 600 | 11 | **500** | **131,328** | 10,856 | 0 of 31,657 | all held; of `0d21249` |
| 12 | 41 | 154 | 134,657 | 3,739 | | all held; of `5dc315b`, with only storms and faults of etcd |
| 12 | 5 | 184 | 215,319 | 5,422 | 0 of 49,471 | all held; of `37cacf7`, in which all five planted bugs were also caught again |
| 12 | 61 | 122 | 143,874 | 3,521 | 0 of 27,878 | all held; with the mends [found by reading](#reading-for-ways-to-lose-a-commit) |
| 600 | 12 | 300 | 146,531 | 8,673 | 0 of 44,869 | all held; of `d54e05f` |

The runs that were cut short took no census, and did not look for leaks. The last five on 600 workers had 8,192 buckets. Two of them found
[a flaw in how etcd members restart](etcd-members.md#the-first-design-and-how-it-failed), and the same seed held once that was mended, on a host that also ran
the test suite. It freed a cancelled query in 0.24 s at worst, a timed-out one in 1.02 s, and a lost coordinator's in 4.8 s.

The first two on 600 workers were starved, which [has an entry of its own](starved-workers.md). In the first run every query that failed with one worker down
came from a session that holds all outputs, and forces either direct streams or four relays, with every share raced.
In the second the host was busier, and etcd starved as well.

| Freed after | 12 workers | 600 workers | Aim |
|---|---|---|---|
| cancel, disconnect, timeout | 0.01 to 0.08 s | 0.01 to 1.41 s (cancel) | 1 s |
| a killed, paused or cut-off coordinator | 3.8 to 4.5 s | 3.7 to 4.5 s (killed) | 6 s |

The 1.07 s for a timed-out query was the harness's own time. It asked all 600 workers after the timeout, and counted how long that took; for
a cancel it asks the busy ones first. On one cluster it reported 0.95 and 0.87 s for timeouts, and 0.02 and 0.01 s for cancels, which take the
same path. It now finds the busy workers beforehand (`926f730`), and reported 0.20 and 0.01 s on 600 workers with four cores.

`scripts/faults overload` offered 4 workers ten times their peak, in three runs. Every query ended in an answer or
`53000`, within 32 s, and no node passed 492 MiB. Answers a second were 365%, 143% and 40% of a peak measured a minute or two
before, while the host's load rose and fell severalfold. A fourth run under such noise gave 26% at twice the peak and 108% at ten
times, which says that the host was being measured. With the cluster scheduled ahead of all else on the host, the peak was 20.2 a
second, and it gave **104% at twice that load and 98% at ten times.** That is one run. With [pacing](queueing.md), one run on an idle host gave 99% and 93%, and one of `d54e05f` 88% and 84%, of a peak of 55 a second; its largest worker had 609 MiB resident, now with all of its code.

One more run on idle cores, of 13 s, gave 76%, so we take the loss for real. The workers were never idle. An answer cost them 130 ms of CPU at ten times the load, 97 ms with 16 waiting
clients, and 146 ms with 8. So "the peak" is the best of figures that differ by half, and we did not find out why they do. Races are a small part: side by side on a busy host, an answer
under overload cost 126 ms with them and 119 ms without.

| Planted bug | What the checker said, in 24 or so faults |
|---|---|
| a dropped batch | 341 wrong answers |
| silence ends a stream | 54 internal errors, from the supervisor's count of rows |
| a share counted twice | 2,666 wrong answers, 253 internal errors |
| a stale replica answers | 4,993 wrong answers, 931 stale ones |
| a lease never ends | buffers still held 20 s after a coordinator was killed |

## What was found

- **A flipped bit in etcd changed the catalog.** etcd has checksums on its log, and none on its database. Random flips
  never hit a value, but an aimed one turned the column `flood` into `glood`. Values now carry a checksum, and a member
  that fails it is passed over.
- **Memory limits were only as good as the accounts.** On workers limited to 80 MiB, a window over wide text
  took 1.4 GB, and `string_agg` 6.5 GB. A worker now looks at its resident size after every 16 MiB of large allocations,
  and refuses the lanes that have read much once it is well over. The first guess was that all of the excess was freed
  pages. For one pair of queries it was (317 MB, and 152 MB with no decay), but purging on a 200 ms timer left the
  test's peak at 392 MB: a top 5 of wide text really holds that much. Nor did that stop `string_agg`, whose cause was ours:
  a direct run took 256 rows of 5 MB each for a small input. It now counts bytes. The peak over all of `test_memory.py` was
  still 332 to 357 MiB, against a bound of 336. A top N keeps whole batches alive, so scans now end a batch at 512 KiB of text
  and not 8 MiB. That took the top 5 from 357 to 196 MiB, and the whole file's peak to 253. The file took 155 s where it had
  taken 112, on a host too busy to say whether that is the price.
- **What was left of the top 5's memory was ours too.** Each lane's five rows kept their pages of text alive while they waited in the
  output's first run, which counted only the rows. Such batches are now copied. On workers limited to 80 MiB, its peak of anonymous memory went from
  149 to 95 MiB, where a plain scan has 93 and a sort 92. A window over all of that text still reaches 184 MiB, and takes a minute to be refused.
- **We suspected sorts again, and it was the scan.** Over text of 320 bytes, sorts and top Ns peak within 10 MiB of a plain scan. Over values of 64 kB, `max` alone took 405 MiB on a
  worker limited to 80, and a top 5 was refused, because row groups and a scan's window were bounded only in rows. With both bounded in bytes, each takes about 90 MiB. The window function still takes 188.
  The test for that failed while it made its rows: one computed batch of 96 MB was copied whole to be kept, spilled and sent, and a worker reached 474 MiB. An output now takes such a batch in parts, and it reaches 159.
- **That window was still too large.** One run of the suite had a failure whose name was lost, at the place where the memory test's last check comes. Four more runs
  passed that check, at 275 to 317 MiB of 336, always set by six queries at once. So we recorded the stack of every live allocation at the moment of a worker's peak. Of 140 to 217 MiB
  in use, 113 to 153 were batches that scans had read ahead: 20 MB for each scan of each paused lane. A window is now 3 MiB of the columns that are read. The same
  queries' peak of anonymous memory went from 152 to 231 MiB, to 97 to 137. The rest of the resident size is the program's code, of which the kernel mapped 100 to 140 MiB.
- **A lapse of leases cost several times the attempts that it needed,** and on two cores its test failed in 9 runs of 12. Each reader whose lease had lapsed was divided over about 31 workers
  before anyone noticed that its inputs were gone too. It is now repeated where it was, and a holder's lapsed lease counts as a witness: 33 to 45 retries, against 66 to 257.
- **One query spilled about 87 GB** for a table of 4 million rows: a distinct count of text over 160,000 groups. Its likely cause, a set for each group, is mended (5f27a5d), but we did not run
  that query again. Sorts and aggregates may now also spill only into half of the disk that was free at the start, so that commits keep room. The half is a guess, and the bound has no test.
- **A spill that filled the disk was an internal error**, since DataFusion wraps the cause twice. We met it by running four of those tests at once. It is now `53100`.
- **Work that could be divided failed with 53200.** Lanes are sized at 12 bytes a value. A lane that runs short before
  its first row is now halved, and at the last run alone, since a neighbour or a race could hold the memory.
- **Not after its first row, though.** A union of a scan and a join that needed 20 MB failed under limits of 4 to 16 MB, and passed with its arms swapped. An attempt
  that meets this now starts again, and each lane then keeps its rows until it has ended. Only such attempts pay for the copy.
- **Replacing three disks in turn lost a whole table,** though we waited for each worker's `/healthz`, as the documents say to. That only meant that it had joined. The harness
  missed it by also waiting for `berth_replicas_lagging`. A worker is now healthy once its first repair is complete, or twice fetches nothing.
- **A node that was started at once after `kill -9` could find its ports taken,** and ended: 2 of 30 tries. The tests had always waited for the old process to go. It now waits for 5 s.
- **Every lane read a whole spilled buffer,** because each block spanned all units. Spilled blocks are now 64 KiB. With
  that and halving, a 1.3 GB shuffle join takes 12 s of CPU in all; before, one instance of three took 22 s.
- **On starved workers, retries fed themselves.** A fetch gave up after a fixed 1.2 s. A query now waits about as long
  as it has run, up to 8 s. The second 600-worker run had this change, and does not show that it is enough.
- **A coordinator that started without a quorum of etcd ended itself.** It now waits for 45 s.
- **A cancel over TLS looked like a failure to libpq,** since the connection dropped without TLS's closing message.

Two rougher schedules found nothing more, with an embedded catalog and with etcd, under commits. One had 269 faults of disks and restarts with no wait but for `/healthz`, and tables
dropped and made meanwhile; `test_haste.py` keeps its core. The other had 77 of any number of nodes at once: random partitions, resets, 30% loss, flapping links, pauses and kills, with workers given up after 3 s.

The harness was wrong too. It took etcd's stopping on an unreadable log for a crash, though that is what keeps such a
member from voting: one stop for each damaged or full disk is now allowed, and the member must then recover. And it
waited for workers before it restarted an etcd member that a full disk had stopped, which cut seeds 4 and 7 short. It took a member for dead in the
moment that its wrapper became etcd, and counted an idle connection's loss as a failure with no fault.

## Reading for ways to lose a commit

The schedules only find what they inflict. So the commit path was read once more, by someone who had written none of it, for faults that they lack.
Each of these was first shown on real processes, and is now a test.

- **A disk that failed for a moment destroyed an embedded catalog.** After a failed sync Linux keeps the pages, marked as written. redb's recovery read them, found all
  well, and built on them. Thirty outages of 50 ms, on a loop device, and a remount gave "All roots are corrupted". Three outages had done no harm.
- **A worker that restarted after a failed sync voted with such pages,** so a commit was confirmed from one disk. Both now drop a file's cached pages
  before they read it. The price is that a restarted worker reads from its disk what the kernel still had.
- **A hung disk under an embedded catalog hung a commit,** for the 15 minutes that we let it. A transaction now has 10 s. We met this by accident, and no test keeps it.
- **One worker voted twice.** Calls named only the cluster, so a worker that took over a lost one's address answered for both. A commit was confirmed with
  one worker of three running, and the lost one was never replaced. Such calls now name their worker.
- **Rows that were never committed passed for a confirmed commit's.** An embedded catalog that went back to just before a writer registered lacks no confirmed
  change, so it serves, and it gave out the same commit id again. Sequence numbers now start at random.
- **`ROLLBACK` dropped another session's rows.** Undoing `CREATE TABLE AS`, and committing `DROP TABLE`, went by name, whoever had made or filled that table since.
  And a `CREATE` that was refused had already dropped the table that it was to replace.

## The slowest request in a fault

15 workers and three coordinators, on 18 cores at a load average of 50 to 110. Each coordinator had clients for a shuffle join, the same join with every output held on
workers, commits of 40 rows, and loads of 2.6 MB. Each fault lasted 4 s. The figures are the slowest request of any fault of that kind, leaving out a failed coordinator's own clients. None failed.

| Fault | Join | Join, held | Commit | Load |
|---|---|---|---|---|
| none | 0.13 s | 0.22 s | 0.15 s | 0.18 s |
| a worker is paused or cut off, before (6 faults) | 0.33 s | **2.14 s** | 0.16 s | **3.27 s** |
| the same, now (8 faults) | 0.68 s | 1.54 s | 0.12 s | 1.17 s |
| a coordinator is killed, paused or cut off | 0.20 s | 0.29 s | 0.14 s | 0.20 s |
| an etcd follower is | 0.15 s | 0.21 s | 0.10 s | 0.13 s |
| the etcd leader is | 1.23 s | 1.29 s | 1.26 s | 1.30 s |

Every load gave a silent replica 3 s of grace, although the coordinator had known of its silence for long. And a reader waited a fixed 1.2 s for a holder, or 2 s for a result's. It now
waits twice the silence after which work is raced, which is 0.6 s in a calm cluster and up to 4 s in a starved one. A held join that met the fault typically took 1.0 s, where it had taken 1.45.
That has not been run on 600 workers. A killed worker cost nothing that showed, but for one held join in each build, of 2.1 and 1.5 s, which we did not trace.
The leader's second is etcd's election, which we left alone.

## A second reader on the changes to the tests

Someone who had written none of them asked of each whether it is as strict as a right test would be.

| Change | Verdict |
|---|---|
| etcd may stop once for each full or damaged disk | Right in intent, but a full disk excused two stops, since the first is noted before the fault ends. Each fault is now spent once, and `test_checker.py` has the case. The checker still does not read why etcd stopped |
| A lost idle connection counts against its own coordinator | As strict. A single lost connection is still a breach unless that coordinator was stopped since it was opened |
| `is_running` reads `/proc/PID/stat` | As strict. A zombie is still dead |
| Dead nodes are restarted before waiting for others | As strict. Each death is recorded before the restart, and is a breach but for the first row |
| `test_memory.py` lifts the admission limits | As strict about memory, since more queries compete. It no longer covers short memory under the default admission |
| Its bound of 336 MiB is an expected failure, and 1,220 MiB is enforced | **Not as strict.** The old test was right and the system falls short. A mark that is not strict can never fail, so a peak could more than triple unnoticed. The system was then fixed, as told above, and the bound of 336 MiB is enforced again |

`f86eb4d`, the mending of the first row, has had a reader of its own, and **is at least as strict as what it replaced.** A stop that the old
check refused had no such fault since the node's last stop. Any earlier fault within its minute was within that last stop's minute too, and so is
spent. Over 100,000 random records, the new check never excused a stop that the old one refused, and refused more in 1,651. Both still let a
full disk that did not stop etcd excuse an unrelated stop in the next minute.

The simulation's seeds 41649 and 63599 are the test's fault, as far as they were traced. In the first, three shares
are estimated at 37 s each, and the model runs each for up to twice that. Nothing is retried meanwhile, and the next
stage starts at 60.7 s. The second starts a share of 49 s, and its trace was followed only that far. A right check would
add the drawn computing time to its 60 s.

Later changes were read in the same way, by another who had written none of them. None changes a seed or a workload.

| Change | Verdict |
|---|---|
| The simulation gives a query the computing that it drew beyond 30 s (f5e28d6) | A limit was raised for a failing seed, but the old check was wrong, and this is 30 s stricter than the right one above. Retries do not add up, so a hang is still caught: with the endless wait planted, 33 of 300 seeds fail. The allowance comes from the shares that were placed, so a share that should have been split earns its own time |
| The workers that hold a query are found before its timeout (926f730) | As strict. The clock still starts at the timeout, the limit is still 10 s, and all workers are still asked afterwards. The time that it prints can miss a worker that took up the query in its last 3 s and freed it before that last round |
| The silent stream's bug is planted in the new reader (c7e7897) | The same bug, and it must break the same promises. This was read and applied, not built |
| A shuffle with every link between workers cut (9ecab60); a claim's slack in the simulation (afaa971) | Additions. The second draws no new random number, so each seed keeps its scenario |
| The stale replica's bug is planted in the new store (16601fc) | The same bug. Its patch had stopped applying. Read and applied, not built |
| A query whose leases all lapse (5e7fa62) | An addition, and no check changes. The simulation answers whether a lease may have lapsed from its own list of faults, so only the test on a real cluster covers the coordinator's answer |

Seeds 123749 and 126818 then failed the new check. [They have been traced](simulation.md), and the check is unchanged.

## 600 workers again

`scripts/faults run --seed 13 --workers 600 --buckets 8192 --faults 300` on `0a97576` checked 120,203 answers, and every promise held. With one worker failed, no query failed, the p95 was 0.32 s and the longest took 4.2 s.
