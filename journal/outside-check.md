# The check from outside

Berth's own fault tests were written beside the code, and can share its blind spots. [`tests/audit`](../tests/audit)
was written from the requirements, the README and `docs/`, without reading the code or its tests. Only the names of
the `berth.*` settings that force cutting, held outputs, relays and races came from elsewhere. **It found no breach.**

```sh
berth up --dir /dev/shm/audit --workers 6 --coordinators 3 --worker-set threads=2 --coordinator-set threads=4
python3 tests/audit host record.jsonl /dev/shm/audit --seed 1    # as root: four minutes, then the verdict
python3 tests/audit doctor record.jsonl                          # falsifies the record, and expects objections
python3 tests/audit record record.jsonl URL...                   # on real machines, until SIGTERM; then `check`
```

## How it knows the right answer

A commit adds one batch to five tables about beehives, by `INSERT` and `COPY`: two co-located, two bucketed otherwise
and one replicated, with a large bucket and NULL keys. One in twenty is rolled back. Readers send 15 statements: ten in
SQL, with outer and anti joins, shuffles, a distinct count and a window, and five submitted plans, which between them
use every kind of output and of `split`. Nothing is retried.

Each statement also returns the set of batches that it saw. Batches never join with each other, so the right answer is
the sum of each batch's own, which SQLite gives. The checker objects to all of ten doctored records: a repeated row, a
torn commit, a lost one, a refused one that is visible, an old answer, a forked order, an internal error, a query
without end, a slow worker and a missing last answer. The rule for availability has no doctored record.

## The promises

| Promise | Checked | Seen on `712ec85` |
|---|---|---|
| The exact rows of one version or an error, also when shares are redone, cut, raced or relayed, and for plans | Yes | 47,663 answers, all exact |
| No older than any commit confirmed or answer given before, on any coordinator | Yes | None stale |
| A transaction is visible whole, at one place in one order | Yes | Each version seen holds all smaller ones |
| A confirmed commit is never lost | Yes | None of 11,506 |
| After any error but `40003` or a lost connection, nothing was committed | Yes | None of 249 refused and 606 rolled back appeared |
| A replica or etcd member with an old or empty disk does not answer or vote early | Yes | With only it and a laggard awake: `58000`, nothing stale |
| Without a quorum, `58000` in about 5 s | Yes | 4 to 5 s on the small side of a partition |
| With one worker failed, 99.9% succeed | Yes | 0 failed of 8,143 queries and 1,898 transactions on one host, and of 3,465 of both on machines |
| Losing a coordinator costs only its connections, and losing an etcd member no query | Yes | 0 failed. The member was drawn at random, not for being the leader |
| Only the documented errors | Yes | `53000`, `58000` and lost connections. `40003` never came up |
| Under overload, an answer or `53000`, and never an endless wait | Yes | 11,017 refused for a full queue. The longest wait of any run was 15 s |
| A cancel, disconnect or timeout frees every instance and buffer in 10 s | Yes, by `/v1/instances` | 0.2 s at most |
| So does a killed, paused or cut-off coordinator | The same | 4.6 s at most |
| Queries that need no lost bucket are still answered | No | Every statement here reads a whole table |
| Memory limits, freed reservations, tables larger than memory, a client that stops reading | No | |
| Damaged or full disks; adding, draining and replacing workers; SIGTERM and `57P01`; backups; the embedded catalog | No | |
| p95 under 3 s at scale; no herding; cutting helps with skew; bounded fan-out; placement next to inputs | No | These tables stay under half a million rows, on 8 workers at most |
| The rest of `sql.md`, refusals of plans, Substrait, other clients, roles, the console, the tutorial, the README's figures | No | |

## The runs

**One host,** busy with other work. A worker, then an etcd member, is killed, paused, cut off both ways and one way,
and given an empty and an old disk. A coordinator is killed, paused and cut off. Then several nodes fail together, and
last all are killed. Cut-off nodes stay within the clients' reach. **Overload** is 100 readers for 20 s, with
`running-max=2`, `waiting-max=4` and `wait-max=1s`.

**Twelve one-core virtual machines,** with credentials and TLS as in [Operations](../docs/operations.md) but a restart
loop for systemd: three with `berth catalog` and a coordinator, eight workers in three zones, and the client. Single
machines lose power, pause, are cut off or get a disk of 10 operations a second, and a zone is cut off both ways and one
way. **All eleven servers lose power within half a second, nine times a run,** which drops what was not synced: a control
file lost its contents on each. Two of those cuts come while all disks are slow, one three seconds into recovery, and
after one a whole zone's workers come back empty. The power cuts are simulated by the virtual machines, which never
tear a 4 KiB block. The faults, and the timing of freeing on machines, were driven by scripts that are not kept here.

| Build | Run | Answers | Commits | `58000` | `53000` | Lost connections | Breaches |
|---|---|---|---|---|---|---|---|
| `712ec85` | One host, seed 1, 33 faults | 15,710 | 3,848 | 58 | 0 | 10 | 0 |
| `712ec85` | One host, seed 2, 33 faults | 16,734 | 3,927 | 59 | 0 | 12 | 0 |
| `712ec85` | Overload | 4,980 | 52 | 0 | 11,017 | 0 | 0 |
| `712ec85` | Twelve machines | 10,239 | 3,679 | 19 | 0 | 70 | 0 |
| Earlier | One host, seed 1, 29 faults (no laggards yet) | 21,085 | 5,815 | 13 | 0 | 11 | 0 |
| Earlier | One host, seed 2, 33 faults | 25,503 | 7,919 | 54 | 0 | 13 | 0 |
| Earlier | Overload | 6,814 | 78 | 0 | 10,281 | 0 | 0 |
| Earlier | Twelve machines | 16,659 | 6,663 | 14 | 0 | 78 | 0 |

The earlier build is `0.1.0+83fd2ab0d3da8be2`, from about `701c7c7`. Commits after `712ec85` were not checked.

## What was found, short of a breach

- Commits resumed 8 to 9 s after power was cut, of which the machines were off for 2 or 3. With slow disks it took 13 s,
  and 16 s with a second cut on the way. Nobody had to vouch for an etcd member.
- Of five commits whose connection broke after `COMMIT` was sent, one had taken effect: look before repeating one.
- In the earlier build, coordinators that started together with etcd exited 12 times because it did not answer yet,
  and relied on being restarted. On `712ec85` no node exited by itself.
- Writers queue with readers: under overload 211 of 265 transactions were refused with `53000`. That is as documented,
  but a cluster that must keep loading when busy should give its writers a resource group. That was not tried.
