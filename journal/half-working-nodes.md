# Nodes that half work

**The problem.** A dead node cost under a second, and one that half worked cost minutes while every health check was green. An outside check of availability showed it:
9 workers, 3 coordinators and 3 members of etcd, five queries and one commit a second through a balancer that asks `/healthz`, and each fault for 20 s.
A request is *bad* if it fails or takes over 3 s.

| Fault | Runs of each build | Bad seconds of queries, and of commits: before | After | Slowest request: before | After |
|---|---|---|---|---|---|
| etcd's leader syncs in 400 ms | 1 | 2.8, 17 | 0, 0 | 16.7 s | 2.4 s |
| It loses a fifth of its packets | 9 | Up to 4.4, 10. In the mean 0.9, 3.9 | Up to 0.8, 1. In the mean 0.1, 0.2 | 7.6 s | 3.9 s |
| A coordinator is cut off from etcd | 1 | 7.2, 7, and more for as long as it lasts | 0.2, 1, all in its first 3 s | | |

The two builds ran at the same time on a busy machine, and the new one was not optimised. A later run of the new one alone gave 0.2 and 1 for the disk, with a slowest request of 3.1 s, 0 and 0 for the packets, and 0.8 and 0 for the coordinator.

## A leader of etcd that ails

We had [left slow leaders alone](bugs/etcd_leader_loses_packets.md), since on a busy host every leader is slow, and an election drops the requests in flight. That rules out any limit on time, but not a comparison.
A follower reads through the leader twice a second. If that takes over 100 ms, it measures two things (`berth/src/etcd/ailing.rs`), and stands for election if it and another follower are much better.

- **Syncs,** as each etcd has timed its own, in three windows of 0.8 s. The leader's must take 100 ms, and four times as long as the followers', in each. Members on one disk are slow together.
- **Lost dials,** of 64 TCP connections. Kernels answer them, so a process that waits for a core loses none. Both followers must lose ten or more to the leader, and at most one to each other.
  If every link loses a tenth of its dials, that comes by chance in one examination of 10,000. With 32 dials it would be one of 700.

| Not chosen | Why |
|---|---|
| A limit on a commit's time | It deposes every leader of a busy host in turn |
| The leader measures itself, and hands over | Over a lossy link, it learns slowly whether its heir is any better. `MoveLeader` also needs that link, and stops all writes while it tries |
| One follower's word | If only the link between two members is bad, they would take the lead from each other for ever |
| Pings by UDP | A new port to open, and a starved process looks like loss |
| Reading etcd's metrics every second | Some milliseconds of CPU each time, on a sound cluster too |
| An unhealthy `/healthz` on the slow member | It still votes and stores, and a rolling restart would wait for it. There is an alert instead |

One that has itself been a slow leader stands 5 s later than the others. Otherwise a member with a bad disk and one with a bad link would depose each other in turn. No test has that pair.

Six clusters then shared two cores with 30 busy loops, and one file system that four writers synced and that was frozen for half of the time. In three minutes, 177 of 1,402 commits took over a second.
No follower stood, and none of 3,810 health checks failed. Freezing holds up writes and not syncs, which took only 7 to 11 ms in the mean. A test slows all three members' syncs to 200 ms.

**Cost.** Two reads a second from each member. None of the options above was built.

## A coordinator that is cut off

A coordinator is unhealthy once a request has waited for 2 s, and no member that has a leader has answered anything (`catalog/src/store/contact.rs`). The lease's age would be simpler,
but under a slow etcd every coordinator would fail its check at once, and the balancer would turn a delay into an outage. The wait is added up in steps, so a paused process does not count its pause.

libpq tries its next host only after `57P03`, so a login that would get `58000` gets that. Logins are refused only once a request has given up, after 4 s, so none fails sooner than it used to.

The admins of a coordinator's own file need a way in when etcd is down for all. They are sent on only if another coordinator says that it has had etcd for all of this one's silence.
Our first plan asked only whether the other is healthy now. After every outage, the coordinator that is the second to recover would have refused them for a moment.

A coordinator that is cut off from the workers took 10 to 15 s to say so, by the controller's probes. It now goes by its renewals too, and asks the others.
In three runs each, `/healthz` failed 2.1 to 2.3 s after a cut from etcd, 2.8 to 2.9 s after one from its quorum, and 3.4 to 3.5 s after one from the workers. The last misses our aim of 3 s: a renewal waits for 2 s.

**Left.** Open sessions stay on a coordinator that is cut off, and fail each statement. To end them would break the promise that only a coordinator's stop ends a connection, so that is the balancer's job.
In a zone that is cut off, a coordinator cannot know that another serves, and lets the file's admins in.

## Three keepers of three workers

Not built. [It trades one outage for another](keepers.md#one-of-two-keepers-is-not-enough): a power cut would wait for a worker that has been dead for weeks. That ends only once a power cut can do without a keeper.
