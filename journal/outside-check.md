# The check from outside

Berth's own fault tests were written beside the code, and can share its blind spots. [`tests/audit`](../tests/audit)
was written from the requirements, the README and `docs/`, without reading the code or its tests. Only the names of
the `berth.*` settings that force cutting, held outputs, relays and races came from elsewhere, and the idea of killing
one etcd member while another returns. **It found no breach.**

```sh
berth up --dir /dev/shm/audit --workers 6 --coordinators 3 --worker-set threads=2 --coordinator-set threads=4
python3 tests/audit host record.jsonl /dev/shm/audit --seed 1    # as root: nine minutes, then the verdict
python3 tests/audit doctor record.jsonl                          # falsifies the record, and expects objections
python3 tests/audit record record.jsonl URL...                   # on real machines, until SIGTERM; then `check`
```

With one coordinator, `host` attacks the embedded catalog in place of etcd.

## How it knows the right answer

A commit adds one batch to five tables about beehives, by `INSERT` and `COPY`: two co-located, two bucketed otherwise
and one replicated, with a large bucket and NULL keys. One in twenty is rolled back. Readers send 21 statements: 16 in
SQL, with outer, semi and anti joins, shuffles, `EXCEPT`, distinct and filtered aggregates and windows, and five submitted
plans, which between them use every kind of output and of `split`. Nothing is retried.

Each statement also returns the set of batches that it saw. Batches never join with each other, so the right answer is
the sum of each batch's own, which SQLite gives. The checker objects to all of 14 doctored records, such as a repeated
row, a torn commit, a lost one, an old answer, a slow worker, a failure during a drain and an answer without its lost bucket.

## The promises

The figures add up the eight runs on `0d21249`. After one more change to `berth catalog`, five [runs](#the-runs) on
`5dc315b` kept every promise too.

| Promise | Seen |
|---|---|
| The exact rows of one version or an error, also when shares are redone, cut, raced or relayed, and for plans | 172,491 answers, all exact |
| No older than any commit confirmed or answer given before, on any coordinator | None stale |
| A transaction is visible whole, at one place in one order | Each version seen holds all smaller ones |
| A confirmed commit is never lost | None of 45,858 |
| After any error but `40003` or a lost connection, nothing was committed | None of 2,730 refused and 2,425 rolled back appeared |
| A replica or etcd member with an old or empty disk does not answer or vote early | With only it and a laggard awake: `58000`, nothing stale |
| Beside a quorum, an etcd member whose witness was rolled back too does no harm | No statement failed, none was stale |
| An old or empty copy of an embedded catalog refuses to serve, even if it lacks one commit | 12,260 statements got `58000`. With the true file back, nothing was lost |
| One zone of three may be down, also while an embedded catalog restarts | 0 failed of 11,693 statements |
| With all replicas of a bucket gone, queries that need it get `58000`, and the others are answered | 88 and 80 lookups, each as `system.replicas` foretold, in 8 s at most |
| Without a quorum, `58000` in about 5 s | 5 s |
| With one worker failed, 99.9% succeed | 0 failed of 66,881 queries and 19,699 transactions that met a worker's or a zone's fault, or a change of workers |
| Losing a coordinator costs only its connections, and losing an etcd member no query | 0 failed. The member was drawn at random, not for being the leader |
| Adding and draining workers, and SIGTERM, fail nothing. A coordinator ends connections with `57P01`, between transactions | 38 such errors in 19,076 statements, and no other |
| A worker that stays away is replaced | After a minute, with no failure |
| Only the documented errors, and no node ends by itself | `40003` never came up |
| A query that passes its own memory limit spills or fails with `53200` | Limited to 256 kB, 1 MB or 4 MB: 6,287 exact answers, and 1,775 such errors |
| Under overload, an answer or `53000`, and never an endless wait | Refused for a full queue, and for the wait, within 0.7 s. The longest statement of any run took 14 s |
| A cancel, disconnect or timeout frees every instance and buffer in 10 s | 0.4 s at most, by `/v1/instances` |
| So does a killed, paused or cut-off coordinator | 4.8 s at most |

**Not checked:**

- A worker's own memory limit, freed reservations, tables larger than memory, and a client that stops reading.
- Damaged or full disks, backups, vouching for lost etcd members, resource groups, and the order in which queries are admitted.
- p95 under 3 s at scale, herding, skew, fan-out and placement: these tables stay under a million rows, on ten workers at most.
- The rest of `sql.md`, refusals of plans, Substrait, other clients, roles, the console, the tutorial and the README's figures.

## The runs

**One host,** busy with other work, follows [`schedule.py`](../tests/audit/schedule.py): each fault on one node, then on
zones and on several nodes, then a worker is added, one drained and one lost for good, and last all are killed. Cut-off
nodes stay within the clients' reach. The old embedded catalog first meets only the zone that missed its last commit too.
**Overload** lasts 30 s: 100 readers with `running-max=2`, `waiting-max=4` and `wait-max=1s` for a full queue, and 200
with `running-max=1`, `wait-max=300ms` and `latency-goal=20ms` for a long wait.

**Twelve two-core virtual machines,** with credentials and TLS as in [Operations](../docs/operations.md) but a restart
loop for systemd: three with `berth catalog` and a coordinator, eight workers in three zones, and the client. A second
cluster with an embedded catalog shares the machines and their faults. Single machines lose power, pause, are cut off
both ways and one way, or get a disk of 10 operations a second, and zones are cut off or lose power. **All eleven servers
lose power at once, nine times,** which drops what was not synced, as a control file showed. One cut comes three seconds
into recovery, after one a zone's workers come back empty, and after one the embedded catalog is an old copy. One comes
while all disks are slow, but the control file survived that one, so it proves less. The cuts are simulated, and never tear a 4 KiB
block. The faults, and the timing of freeing on machines, were driven by scripts that are not kept here.

| Build | Run | Seed | Faults | Answers | Commits | `58000` | `53000` | Lost connections | Breaches |
|---|---|---|---|---|---|---|---|---|---|
| `5dc315b` | One host, etcd, 6 workers | 71 | 62 | 34,498 | 9,813 | 114 | 0 | 9 | 0 |
| `5dc315b` | One host, embedded, 4 workers | 72 | 36 | 20,203 | 6,163 | 9,576 | 0 | 78 | 0 |
| `5dc315b` | Overload, full queue | 73 | | 16,593 | 181 | 0 | 10,822 | 0 | 0 |
| `5dc315b` | Twelve machines, etcd, short | 74 | 8 | 8,961 | 1,874 | 1 | 0 | 36 | 0 |
| `5dc315b` | Twelve machines, embedded, short | 75 | 5 | 11,680 | 2,758 | 0 | 0 | 35 | 0 |
| `0d21249` | One host, etcd, 6 workers | 51 | 51 | 26,168 | 7,371 | 105 | 0 | 10 | 0 |
| `0d21249` | One host, etcd, 6 workers | 56 | 62 | 28,490 | 8,080 | 122 | 0 | 14 | 0 |
| `0d21249` | One host, etcd, 9 workers | 52 | 65 | 31,302 | 8,437 | 103 | 0 | 17 | 0 |
| `0d21249` | One host, embedded, 4 workers | 53 | 36 | 19,213 | 6,183 | 8,960 | 0 | 78 | 0 |
| `0d21249` | Overload, full queue | 54 | | 2,745 | 26 | 0 | 21,008 | 0 | 0 |
| `0d21249` | Overload, long wait | 55 | | 4,456 | 22 | 0 | 9,731 | 0 | 0 |
| `0d21249` | Twelve machines, etcd | 61 | 22 | 27,662 | 6,760 | 16 | 0 | 85 | 0 |
| `0d21249` | Twelve machines, embedded | 62 | 18 | 32,455 | 8,979 | 3,334 | 0 | 87 | 0 |
| `591462d` | Six runs on one host | 31-36 | 180 | 116,523 | 28,521 | 18,818 | 22,541 | 184 | 0 |

The short runs took 90 s and cut the power of all servers four times; they did not check availability or freeing.
Seed 51 and the runs on `591462d` had no rolled-back witnesses yet.

## What was found, short of a breach

- **This check missed a bug.** On `591462d` the harness saw etcd lose its quorum for good, when one member failed while
  another was rejoining. Eight tries here at such a moment all recovered, so a pass says little about windows that narrow.
- After all servers lost power, for about a second, commits resumed within 2 to 6 s with etcd, and 1 to 2 s with the
  embedded catalog. Nobody had to vouch for an etcd member.
- Of 25 commits whose connection broke after `COMMIT` was sent, two had taken effect: look before repeating one.
- A coordinator that wakes from a pause runs its queries again, if their clients still wait. A long one then holds up
  SIGTERM for all of `drain-timeout`.
- Under a limit of 256 kB, the error speaks of "the 0 MiB that it may use".
- Writers queue with readers: with a full queue, 218 of 245 transactions were refused with `53000`. That is as documented,
  but a cluster that must keep loading when busy should give its writers a resource group. That was not tried.
