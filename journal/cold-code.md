# What a tile costs apart from its rows and its plan, again

## The problem

A page of `quick` must come to 61 ms of CPU, and about 50 were spent outside fragments and planners. We aimed to halve that, **and took off a tenth of it.**

Each variant ran as a cluster of its own on the same five cores. Every page went to each in turn, one tile at a time, for 150 to 300 pages. Equal variants then agree within 2% for a kind of process, on a host whose speed drifts by a fifth.

| A page of 6.1 tiles, before | ms | Times that a thread woke | |
|---|---|---|---|
| etcd, and its probes | 15.6, 2.1 | 700, 59 | Over a third is idling |
| Coordinators | 22.4, and 4.2 in merges | 220 | Sockets and TLS 15%, the version 12%, passes over the text 10%, parking 8%, forwarding 5% |
| Workers' network threads | 11.6 | 131 | About two fifths goes by bytes |
| Workers' upkeep, with the feed's commits | 9.7 | 21 | [Lookups and merges](cost-of-a-commit.md) |

No function has 4% of a coordinator but `memmove`. At the real size the network threads take 403 ms of 2,763, and wake 3,500 times a page. Much of that is copying and encrypting the pages of shuffles.

## What was done

| Change | ms a page | |
|---|---|---|
| **Coordinators and planners map their code with huge pages,** as busy workers did | 26.3 to 23.5, and 29.7 to 26.3 | A tile runs a little of thousands of functions in 180 MB. Huge pages for the heap too gained nothing more |
| **etcd's timers may be half a millisecond late** | 15.6 to 13.8 | Go's monitor thread sleeps for 20 µs at a time while anything runs. Members now wake two fifths less often |
| **A query's read stands for the periodic one,** unless it has passed over an entry | About 1 (*arithmetic*) | That one goes through Raft's log, twice a second from each coordinator. Its gain is within the noise |

Together, a page went from 180.2 to 172.4 ms. [Replaying plans](outside-the-workers.md#planning) had shown only 3% for huge pages, with a process that never slept.

A process that forbids huge pages allows them for the one call, which takes under a millisecond once the file's cache has them. Two first calls at once spoil each other, so the pauses between tries grow, by lot.
Five tries 400 ms apart had left half of the code unmapped. Small nodes go without, since all of the code then counts in their resident size.

| etcd | Its ms a page, less than before | A commit, median ms: alone; of eight clients |
|---|---|---|
| As it was | | 5.96; 14.3 |
| **Timers late by 0.5 ms** | 1.7 | 6.12; 15.2 |
| By 1 ms | 2.2 | 6.18; 15.8 |
| By 3 ms | 3.2 | 6.40; 16.1 |
| One thread | 2.7 | 5.86; 16.6 |

The monitor also takes a thread's work away from a sync, which is our guess at why commits pay.

## The version is still read from etcd

[The option without a clock](outside-the-workers.md#a-read-without-etcd) asks one member. It breaks a promise that has a test: a statement fails at once when most members are paused.
It also cannot fence a reader when an operator accepts the loss of a zone that still runs, with its member and its keepers.

Asking a *majority* of members for their revisions has neither fault. A repair that does without most of a term's runs would wait until a majority have applied its ballot, so it needs nobody whom etcd does not need.
The cheapest such question is a watch's request for progress. But on three bare members it saves too little for a new rule in the protocol:

| etcd's ms for each, less idling, in two runs | |
|---|---|
| Today's transaction of three ranges | 1.44, 1.15 |
| One linearizable range | 1.48, 1.13 |
| One serializable range | 0.62, 0.57 |
| Progress, from two members | 0.88, 0.56 |

That is 3.5 ms of a page, and the coordinator would send two messages for one. Only a read that does not wake etcd saves the 12 that remain, and that needs a clock.

## What did not pay

| Idea | Result |
|---|---|
| Direct calls between crates. Half of all calls go through a table, and we patched 1.6 million in a binary | Within the noise, in every process |
| Reading 64 KiB ahead for rustls, which asks for 4 KiB at a time, and not copying a long frame as it grows | Network threads took 74.0 and 74.5 ms for a shuffle, against 73.5 and 71.9 |
| One thread for a coordinator's sessions and sockets | 1.7 ms, and no use to a large one |
| A scan keeps to one zone up to 20 times today's cost | 28% fewer instances saved about 3 ms, and a page took 8% longer. With little memory it would also triple what is cached |
| Larger thread caches in jemalloc, and huge pages for its tables | Within the noise, for 50 MB a coordinator |
| Merging a shuffle's few groups on the coordinator | Not built. The planner gathers them already: of 618 tiles, two shuffled few groups, and 18 ended in a small join on a worker. It would matter from about 300 groups on 600 workers |

## What is left

Each remaining cause is under 1% of a page: a text is skimmed about ten times, all keepers are asked where half would do, and the probes ask etcd for its status ten times a second.
On 600 workers a coordinator still sends a message to each. Only relays that start their row's attempts would bring a wide tile to 8 ms.
