# The check from outside

Berth's own fault tests were written beside the code, and can share its blind spots. [`tests/audit`](../tests/audit)
was written from the requirements, the README and `docs/`, without reading the code or its tests. Only the idea of killing
one etcd member while another returns came from elsewhere. **It found no wrong or stale row and no lost commit, and
[one breach](#what-was-found), since mended:** an emptied embedded catalog said at first that the tables did not exist.
Repeated once on the mended build, `d54e05f`, it found none.

```sh
berth up --dir /dev/shm/audit --workers 6 --coordinators 3 --worker-set threads=2 --coordinator-set threads=4
python3 tests/audit host record.jsonl /dev/shm/audit --seed 1    # as root: twelve minutes, then the verdict
python3 tests/audit doctor record.jsonl                          # falsifies the record, and expects objections
python3 tests/audit record record.jsonl URL...                   # on real machines, until SIGTERM; then `check`
```

With one coordinator, `host` attacks the embedded catalog in place of etcd.

## How it knows the right answer

A commit adds one batch to six tables about beehives, by `INSERT` and `COPY`: two co-located, three bucketed otherwise
and one replicated, with a large bucket and NULL keys. One in twenty is rolled back. Readers send 34 statements. The 27 in
SQL have outer, semi, anti and mark joins, text and decimal keys, an outer join whose null-extended side has one hot key,
`UNION ALL`, `EXCEPT`, aggregates, window frames, top N and a long listing. Seven submitted plans use every kind of output
and of `split`, and shuffle text, wide decimals, dates and NULLs. Most sessions force `berth.*` settings. Nothing is retried.

Each statement also returns the set of batches that it saw. Batches never join with each other, so the right answer follows
from the sum of each batch's own, which SQLite gives. The checker objects to all of 20 doctored records, such as a repeated
row, a torn commit, a lost one, an old answer, a slow worker, a failure during a drain and an answer without its lost bucket.

## The promises

The figures add up the six [runs](#the-runs) on `d54e05f`.

| Promise | Seen |
|---|---|
| The exact rows of one version or an error, also when shares are redone, cut, raced or relayed, and for plans | 114,288 answers, all exact, and in order where one was asked for |
| No `berth.*` setting changes an answer | 90,486 of those were under forced settings |
| No older than any commit confirmed or answer given before, on any coordinator | None stale |
| A transaction is visible whole, at one place in one order | Each version seen holds all smaller ones |
| A confirmed commit is never lost | None of 31,348 |
| After any error but `40003` or a lost connection, nothing was committed | None of 2,140 that failed and 1,657 rolled back appeared |
| A replica or etcd member with an old or empty disk does not answer or vote early | With only it and a laggard awake: `58000`, nothing stale |
| Beside a quorum, an etcd member whose witness was rolled back too, or whose database is damaged, does no harm | No statement failed, none was stale |
| A damaged replica does not answer | With bits flipped in every file of a worker, no statement failed or was wrong |
| A worker is healthy only once it has fetched what it lacks | It answered alone when its two peers were killed at that moment |
| A disk may be discarded when `berth_replicas_lagging` is zero everywhere | Every worker was wiped in turn, and nothing was lost |
| An old copy of an embedded catalog refuses to serve, even if it lacks one commit | 3,635 statements got `58000`. With the true file back, nothing was lost |
| An empty one refuses any statement that names a table | 6,038 got `58000`, and none `42P01` |
| With all replicas of a bucket gone, queries that need it get `58000`, and the others are answered | 66 and 20 lookups, each as `system.replicas` foretold, in 8 s at most |
| With one worker failed, 99.9% succeed. One zone of three may be down | 0 failed of 44,253 queries and 14,362 transactions that met a worker's or a zone's fault, or a change of workers |
| Losing a coordinator costs only its connections, and losing an etcd member, the leader too, no query | 0 failed of 20,258 queries and 6,725 transactions |
| Adding and draining workers, and SIGTERM, fail nothing. A coordinator ends connections with `57P01`, between transactions | 28 such errors, and no other |
| A long query holds up SIGTERM for 20 s on a worker, and 60 s on a coordinator | 20.0 and 60.0 s |
| A worker that stays away is replaced | With no failure |
| Only the documented errors, and no node ends by itself | No other. `40003` came up once |
| A query that passes its own memory limit spills or fails with `53200` | Limited to 256 kB, 1 MB or 4 MB: 4,318 exact answers, and 867 such errors |
| Under overload, an answer or `53000`, and never an endless wait | Refused for a full queue, and for the wait; no query took over 2.6 s. The longest of any run was a transaction of 27 s, whose coordinator was cut off for 14 |
| A cancel, disconnect or timeout frees every instance and buffer in 10 s | 0.2 s at most, by `/v1/instances` |
| So does a killed, paused or cut-off coordinator | 4.5 s at most |
| A client that stops reading holds its result for a minute | Freed after 63 s |

**Not checked:**

- A worker's own memory limit, freed reservations, and tables larger than memory.
- Full disks, the scrub, backups, vouching for lost etcd members, resource groups, and the order in which queries are admitted.
- p95 under 3 s at scale, herding, skew, fan-out and placement: these tables stay under a million rows, on eight workers at most.
- The rest of `sql.md`, `CREATE` and `DROP` under faults, refusals of plans, Substrait, other clients, roles, the console,
  the tutorial and the README's figures.

## The runs

**One host,** busy with other work, follows [`schedule.py`](../tests/audit/schedule.py): each fault on one node, then on
zones and on several nodes, then disks are wiped in turn and damaged, a worker is added, one drained and one lost for good, and last all are killed. Cut-off
nodes stay within the clients' reach. The old embedded catalog first meets only the zone that missed its last commit too.
**Overload** lasts 30 s: 100 readers with `running-max=2`, `waiting-max=4` and `wait-max=1s` for a full queue, and 200
with `running-max=1`, `wait-max=300ms` and `latency-goal=20ms` for a long wait.

**Twelve two-core virtual machines,** with credentials and TLS as in [Operations](../docs/operations.md) but a restart
loop for systemd: three with `berth catalog` and a coordinator, eight workers in three zones, and the client. A second
cluster with an embedded catalog shares the machines and their faults. Single machines lose power, pause, are cut off
both ways and one way, lose a fifth of their packets or get a disk of 10 operations a second, and zones are cut off or lose
power. **All eleven servers lose power at once, six times,** which drops what was not synced, as a control file showed. One
cut comes four seconds into recovery, and after two others a zone's workers come back empty or old. The cuts are simulated,
and never tear a 4 KiB block. The faults, and the timing of freeing on machines, were driven by scripts that are not kept here.

| Build | Run | Seed | Faults | Answers | Commits | `58000` | `53000` | Lost connections | Breaches |
|---|---|---|---|---|---|---|---|---|---|
| `d54e05f` | One host, etcd, 6 workers | 91 | 79 | 33,042 | 11,639 | 112 | 0 | 10 | 0 |
| `d54e05f` | One host, embedded, 4 workers | 92 | 45 | 18,796 | 7,198 | 9,702 | 0 | 79 | 0 |
| `d54e05f` | Twelve machines, etcd | 93 | 24 | 28,818 | 6,067 | 20 | 0 | 48 | 0 |
| `d54e05f` | Twelve machines, embedded | 94 | 24 | 27,551 | 6,426 | 7 | 0 | 46 | 0 |
| `d54e05f` | Overload, full queue | 95 | | 1,016 | 6 | 0 | 36,279 | 0 | 0 |
| `d54e05f` | Overload, long wait | 96 | | 5,065 | 12 | 0 | 9,632 | 0 | 0 |
| `1b83fc1` | One host, etcd, 6 workers | 91 | 79 | 42,639 | 15,614 | 117 | 0 | 13 | 0 |
| `1b83fc1` | One host, embedded, 4 workers | 92 | 45 | 22,439 | 8,464 | 9,241 | 0 | 78 | **3** |
| `1b83fc1` | Twelve machines, etcd | 93 | 24 | 27,561 | 4,705 | 10 | 0 | 49 | 0 |
| `1b83fc1` | Twelve machines, embedded | 94 | 24 | 28,044 | 6,419 | 6 | 0 | 52 | 0 |
| `1b83fc1` | Overload, full queue | 95 | | 15,247 | 157 | 0 | 7,449 | 0 | 0 |
| `1b83fc1` | Overload, long wait | 96 | | 10,554 | 40 | 0 | 5,472 | 0 | 0 |
| `5dc315b` | Five runs, two on machines | 71-75 | 111 | 91,935 | 20,789 | 9,691 | 10,822 | 158 | 0 |
| `0d21249` | Eight runs, two on machines | 51-62 | 254 | 172,491 | 45,858 | 12,640 | 30,739 | 291 | 0 |
| `591462d` | Six runs on one host | 31-36 | 180 | 116,523 | 28,521 | 18,818 | 22,541 | 184 | 0 |

On `d54e05f` the runs on one host were held to eight cores (`taskset -c 24-31`), two at a time, while a fault run of 600 workers
loaded the same host. Overload, on four workers, answered far fewer queries than on `1b83fc1`. That crowding may be why, but it was
not measured apart. The machines' schedule was rebuilt from the earlier run's list of faults, with the same kinds, nodes and times.

The builds before `1b83fc1` met a smaller check, of 21 statements and fewer kinds of fault. It passed over failed logins and clients
that died, and checked no order of rows.

## What was found

**On `1b83fc1`, an emptied embedded catalog took itself for a new cluster until a worker checked in.** In the run that took under 0.1 s,
in which three queries were told that their tables did not exist (`42P01`). With all workers paused it lasted: `DROP TABLE IF EXISTS`
succeeded and dropped nothing. `CREATE TABLE` got `58000`, so no row could be written or lost. Earlier runs missed it by chance,
so the schedule now starts that coordinator while no worker is awake. That step, run alone, gave 525 such errors.

`d54e05f` mends it: with the same seed and that harder step, there was no `42P01`. That build still listed no tables
meanwhile, which the check does not ask for. [One rule](catalog-log.md#an-embedded-catalog-that-is-empty) now covers both.

**The check itself was wrong twice,** in rehearsal. Each time it was mended, with its verdict left as it was, and the change reviewed.

- Eight answers differed on a `ROWS` frame whose order had ties. Swapping tied rows explained the differences to the digit. The
  order now has a second column.
- A transaction seemed to get `57P01` in its middle. psycopg follows `ROLLBACK` with `DEALLOCATE ALL`, and that was what had been
  turned away: 232 of 720 sessions saw it over 60 stops, and none without that statement, or with `COMMIT`.

Short of a breach:

- **This check missed a bug.** On `591462d` the harness saw etcd lose its quorum for good, when one member failed while
  another was rejoining. Eight tries here at such a moment all recovered, so a pass says little about windows that narrow.
- After all servers lost power, for about a second, commits resumed within 2 to 6 s of the last start with etcd, and 1 s with the
  embedded catalog. Nobody had to vouch for an etcd member.
- Of 25 commits whose outcome was unknown, four had taken effect: look before repeating one.
- A coordinator that wakes from a pause runs its queries again, if their clients still wait. A long one then holds up
  SIGTERM for all of `drain-timeout`.
- Writers queue with readers: with a full queue, 226 of 232 transactions were refused with `53000`. That is as documented,
  but a cluster that must keep loading when busy should give its writers a resource group. That was not tried.
