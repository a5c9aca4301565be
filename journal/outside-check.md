# The check from outside

Berth's own fault tests were written beside the code, and can share its blind spots. [`tests/audit`](../tests/audit)
was written from the requirements, the README and `docs/`, without reading the code or its tests. Only the idea of killing
one etcd member while another returns came from elsewhere. **Under faults it has found no wrong or stale row and no lost commit,** but on `fcc8f3c`, once it had been taught that build's bugs.
Another recorder [did, after two bad disks of etcd](#the-seventh-repeat).
[The latest check](#the-ninth-repeat) was of the keepers. [The eighth](#the-eighth-repeat), [the seventh](#the-seventh-repeat), [the sixth](#the-sixth-repeat), [the fifth](#the-fifth-repeat), [the fourth](#the-fourth-repeat), [the third](#the-third-repeat) and [the second](#the-second-repeat) give the verdicts of the [list of promises](promises.md). They repeat [one](#the-repeat-after-the-fixes) that added other recorders and aimed cases.
[The one before those](#keys-seals-views-and-caches) covers rows that change, and left one breach, [since mended](bugs/r10_worker_memory_grows_with_queries.md):
[five statements at once that make values of tens of megabytes take a worker past its memory's room](#memory-again), by 150 MiB.
[The two before that](#ddl-disks-and-a-hostile-reader) found three breaches by aimed cases, and the earlier ones [four needless errors](#what-was-found).

```sh
berth up --dir /dev/shm/audit --workers 6 --coordinators 3 --worker-set threads=2 --coordinator-set threads=4
python3 tests/audit host record.jsonl /dev/shm/audit --seed 1    # as root: a quarter of an hour, then the verdict
python3 tests/audit host record.jsonl DIR --schedule together    # or another; each needs a new cluster
python3 tests/audit host record.jsonl DIR --schedule storm --upgrade-to NEW  # where an older build made DIR
python3 tests/audit host record.jsonl DIR --keyed                # with rows that change, a view, backups and grants
python3 tests/audit host record.jsonl DIR --races                # with migrations, broken loads, cursors and an intruder
python3 tests/audit host record.jsonl DIR --roll-to NEW --no-slow-readers    # a rolling upgrade, back, and there again
python3 tests/audit doctor record.jsonl                          # falsifies the record, and expects objections
python3 tests/audit record record.jsonl URL...                   # on real machines, until SIGTERM; then `check`
```

With one coordinator, `host` attacks the embedded catalog in place of etcd.

## How it knows the right answer

A commit adds one batch to six tables about beehives, by `INSERT` and `COPY`: two co-located, three bucketed otherwise
and one replicated, with a large bucket and NULL keys. One in twenty is rolled back. About once a second a commit also adds
500 rows to a table of 192 buckets with a text key, 150 to a co-located one and five to a replicated one. Readers send 47 statements. The 40 in
SQL have filters and joins on text around the lengths of 4 and 12 bytes, outer, semi, anti and mark joins, text and decimal keys, an outer join whose null-extended side has one hot key,
`UNION ALL`, `EXCEPT`, aggregates, window frames, top N and a long listing. Seven submitted plans use every kind of output
and of `split`, and shuffle text, wide decimals, dates and NULLs. Most sessions force `berth.*` settings. Nothing is retried.

Two more readers hold an old version meanwhile. One fetches 200 rows from a cursor every 5 s, for 30 to 75 s. The other submits a plan that
reads the version at once and the wide tables only after a chain of busy fragments, some 20 to 60 s later. Another client drops a
table and makes it again every few seconds, in one of four shapes, while two read it, one of them late.

Each statement also returns the set of batches that it saw. Batches never join with each other, so the right answer follows
from the sum of each batch's own, which SQLite gives. The checker objects to all of 34 doctored records, such as a repeated
row, a torn commit, a lost one, an old answer, a dropped table's rows, a slow worker, a failure during a drain and an answer without its lost bucket.

## The ninth repeat

A reader who wrote none of it tried to lose a commit through the [keepers](keepers.md), first by reading and then on real processes. **No recorded answer was wrong or stale, and no confirmed commit or `REVOKE` was lost.**
The reading and the runs found three ways to stop a cluster or a coordinator for good, and four lesser faults, which were mended. The host's 32 cores had a load of 35 to 90 when we looked.

### What is promised under faults

The older promises are rows of the [list](promises.md). Those marked new came with the keepers and with changes of layout.

| Promise | Checked by | Verdict |
|---|---|---|
| Exact rows of one version or an error, never older than a confirmed commit or an earlier answer (P1 to P3, P7, P12) | Every run below | Held, from `FINISH UPGRADE` on |
| No confirmed commit is lost; transactions are whole and in one order; a refused one never appears (P8, P18 to P20) | Every run | Held, from `FINISH UPGRADE` on |
| One failed worker, member or other coordinator fails no statement; no endless wait; only documented errors (P4, P6, P15, P17, P47, P48) | Commits and reads; the harness | Held in the records |
| Keys, updates, deletes, labels, versions, seals, expiry, views and backups (P25 to P28, P31 to P37, P49 to P51, P59 to P61) | The harness with tellers; features | Held |
| A member catches up before it votes (P42). A rolling upgrade and its rollback fail nothing (P62). A `REVOKE` binds (P63) | Aimed cases; the upgrade; churn | Held in the records |
| Queries that need no lost bucket are answered (P14) | An aimed case | **Narrowed:** with etcd, not without most keepers |
| An old embedded catalog is noticed (P43) | An aimed case | **Narrowed:** not before `FINISH UPGRADE`, where the last release noticed it |
| **New:** a catalog that was put back or emptied gives no stale answer and gets every change back, with any number of etcd's disks, and no timeout gives that up | Churn; the harness; aimed cases | Held |
| **New:** `--vouch present` and `--vouch new` lose nothing | The same | Held. A coordinator could stay stuck, which was mended |
| **New:** any one zone may be down; keepers are replaced; a restarted one counts only once it has the log | Churn; blackouts | Held |
| **New:** after a power cut the cluster goes on by itself once every keeper is back | Churn; blackouts | Held. **Less than before,** when one worker could stay down |
| **New:** only an operator accepts a loss, and is told which versions go | Aimed cases | Held. The cluster could stop again afterwards, which was mended |
| **New:** a member restarts beside a stalled leader | An aimed case | Held: a commit took 6 s |
| **New:** a change of layout loses, doubles and revives no row, and keeps the grants | Churn, with a writer beside it | Held for inserts and grants |
| Freeing within 10 s (P5), overload, two copies of an embedded catalog, indexes and deleted keys through a change of layout | | Left to the suite |

### The runs

*Churn* is a new recorder. Clients insert, read, grant, revoke and change a table's layout through every coordinator. In each round, up to three keepers in turn are killed, paused or cut off.
Then the catalog's store goes back or is emptied, alone, with the coordinators or with a power cut, and in half of the rounds one zone's disks go too. Every coordinator must answer within 60 s.

| Build | Load and faults | Seed | Faults | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|
| Before the fixes | Commits and reads, under mixed faults and power cuts | 9101 | 62 | 6,857 | 2,449 | 0 |
| | Blackouts, with one zone old, empty or late | 9131 | 12 | 1,820 | 4,635 | 0 |
| | The harness, with two and three bad disks of etcd | 9201 | 62 | 58,444 | 1,127 | 0 |
| | Features under a storm, with a restore | 9401 | 35 | 15,691 | 3,412 | 0 |
| | The upgrade from the last release, back, and there again | | 27 | 98,982 | 1,986 | 0 |
| | Churn: 3 workers, embedded | 9302 | 36 | 1,699 | 2,037 | 0 |
| | Churn: 9 workers, and 5 | 9301, 9303 | 74 | 12,596 | 11,470 | **2 stuck coordinators** |
| After them | Churn: 9 workers | 9304 | 41 | 7,814 | 7,260 | 0 |
| | The harness | 9202 | 50 | 43,173 | 886 | 0 |
| | Commits and reads | 9102 | 28 | 3,621 | 1,234 | 0 |
| | Blackouts, with one zone old | 9132 | 8 | 1,236 | 3,697 | 0 |
| | The upgrade | | 27 | 277,179 | 2,289 | 0 |

```sh
options="--workers 9 --buckets 48 --clients 8 --writers 3 --tellers 2 --abandon="
scripts/faults run --dir DIR $options --seed 9201 --faults 60 --seconds 300 --pattern catalogs,worker,catalogs,storm
scripts/faults run --dir DIR $options --seed 9202 --faults 50 --seconds 180 --pattern worker,catalogs,storm,coordinator,catalogs
scripts/faults upgrade --dir DIR --from OLD_BERTH --workers 6
```

The six aimed cases that had shown the catalog failing open all held, before the fixes and after. One of them finds keepers by their spares, so it now proves nothing, and `test_keepers.py` has its successor.
The blackouts do not count it as a breach, but with a whole zone late after a power cut no answer came in 70 s. An override used to give one in 23 to 29 s.

### What was found

| Find | How | Test, in `test_keepers.py` or `test_keepers_at_the_edges.py` |
|---|---|---|
| Just after an accepted loss, a repair that had been waiting changed back to the dead keepers, and no later one could do without them | By chance, in one of five runs of a case that aimed at something else | `..._that_were_given_up_...`, which is a race and passed twice without the fix |
| An old etcd was never repaired if its keepers had made different promises | The same case, and then one of its own | `..._have_made_different_promises` |
| After three empty disks, a coordinator that no worker called gave `58000` for good, and said that it was healthy | Seeds 9301 and 9303 | `..._that_no_worker_calls_...` |
| One worker with a full disk held the watermark for good, so no disk was freed | Reading | `..._cannot_keep_holds_no_disk_for_good` |
| 280 changes to a definition of 1 MB made a log of 548 MB, which could not be fetched | Reading | `..._of_large_changes_is_trimmed` |
| A cluster that had grown from one worker served old data once that worker and the catalog went back, and told the later keepers to empty their disks | Reading | `..._that_joined_later_...` |
| Of two workers, one was lost, and one failed commit then ended all queries | Reading | `test_two_workers_answer_without_one` |

The rules themselves held: every find was in what surrounds them, which is who should be a keeper, when to repair, and which cluster to ask for.
We also expected keepers that had been given up to bear out an old store. That never showed in five runs, and reads now heed what the keepers have seen anyway.

**The replaced fault tests** are as strict, but for three. Two cases of `test_the_commits_that_etcd_has_lost_are_brought_back` no longer spoil the only keeper, since coordinators have no spare.
The test of a power cut no longer leaves a worker down, and that of a wiped coordinator no longer lets another vouch for it. The old ones were right for their build: these are costs of the design.
The wait that had stepped round a real loss in the upgrade's test is gone.

## The eighth repeat

A second reader repeated a part of the check on `a27ddd37`, after most of the fixes. **No recorded answer was wrong or stale, and no confirmed commit was lost,** also after two bad disks of etcd. One record failed on timeouts, and is undecided. The host's 32 cores had a load of 30 to 190.
**Known issues still break 15 promises.** No run met a later commit.

| Load | Faults | Seeds | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|
| Commits and reads | Mixed | 5001 | 10 | 1,819 | 579 | 0 |
| The same | An empty and an old disk of etcd, with no override, also with old spares | 5051, 5059 | 24 | 1,366 | 400 | 0 |
| The same | Wiped coordinators; overrides; an old embedded catalog; all power | 5002 to 5004, 5052 | 66 | 4,053 | 1,292 | 0 |
| Features and changes, with two restores | Storm | 5005, 5007 | 60 | 21,599 | 2,685 | 0 |
| `tests/audit` | The upgrade from `fcc8f3c` | 5053 | 28 | 10,769 | 835 | 0 |
| `tests/audit --keyed --races` | The default | 5054 | 79 | 46,010 | 9,131 | **7 timeouts** |

The other recorders ran for 60 to 90 s each, about half as long as before. The model of tables under power cuts (5006) and large transactions beside PostgreSQL (5020) held too. These are all the runs that failed:

- **The default schedule (5054) is undecided again.** Six trials and a backup met the client's timeout of 20 s, for which the check counts ten breaches. It excuses five more trials and seven more backups. No plain query or commit failed under a single fault.
  All 19 came in the first 16 minutes, while the cluster and its clients were kept to three cores of a busy host, and none in the three minutes after. That points at the cores, and is no proof.
  Five were of the trial with a `VACUUM` that timed out in the seventh repeat, and five of one with a restore. **The schedule still wants a run on a quiet host.**
- **132 of the 134 cases passed.** t7 is out of date, as before. t13 is undecided, since our time ran out while it ran.

**Of 42 scripts of the testers' finds, 30 passed,** among them that of the last second before two bad disks, in both its forms. These are the other twelve:

- Four showed what was mended later: [`nullif` of a real](bugs/nullif_of_a_real_and_a_double.md), `EXECUTE`'s `NUMERIC`, and twice [a `UNION` that starts with NULL](bugs/a_union_that_starts_with_null.md), one of them also [a table from an `EXCEPT`](bugs/a_table_from_an_except.md). All but one came from earlier fixes. They were not run again.
- One is a known issue: a dumped view that names its table's schema, after a rename. One shows a stated cost: with two keepers paused, an `INSERT` took 882 ms, and with one 45 ms.
- Three wanted PostgreSQL's outcome and got a refusal: `0A000` for `WITH ORDINALITY`, a subscript of a `jsonb` and a `VARCHAR` that would lose spaces as a `CHAR`, and `42804` where PostgreSQL has `42846`.
- Three were undecided, since a step of their attack is now refused. They passed once they went on after that refusal.

**Not run:** the audit's other schedules, overload, bad links, random queries, grants, the expected failures, and all that the seventh repeat left out.

## The seventh repeat

A reader who wrote none of the code repeated the check on `14bcc1cd`, before the fixes, and added a recorder under which catalogs and their spares forget.
**One record had stale answers and lost two confirmed commits, after two bad disks of etcd.** No other had a wrong or stale answer or a lost commit, but three failed on timeouts, and are undecided.
**The reader counted 28 broken promises,** with the known issues and 25 finds of other testers, which all showed. The host's 32 cores had a load of 45 to 340.

| Load | Faults | Seeds | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|
| Commits and reads | Mixed; bad links; I/O errors | 4001, 4038, 4065 | 59 | 12,224 | 4,150 | 0 |
| The same | An empty and an old disk of etcd, with no override | 4051 | 24 | 1,147 | 448 | **710** |
| The same | That with old spares; overrides; wiped coordinators; an old embedded catalog; all power; a hung member | 4002 to 4004, 4052, 4059, 4067 | 159 | 11,341 | 3,707 | 0 |
| Features and changes, with three restores | Storm, singles, pairs, all nodes at once | 4005, 4007, 4039, 4040, 4043, 4044, 4063 | 413 | 137,575 | 29,858 | 0 |
| Large transactions beside PostgreSQL | Mixed, little memory, all nodes at once | 4036, 4046, 4060 | 193 | 4,726 | 491 | 0 |
| `tests/audit` | The default, `snapshots`, `full_disks` | 4054, 4055, 4057 | 110 | 69,414 | 8,388 | **20 timeouts** |
| `tests/audit` | The upgrade from `fcc8f3c`, and 13 schedules | 14 from 4017 to 4069 | 212 | 166,182 | 16,405 | 0 |

These held too: overload, freeing, a lost bucket, resource groups, changes of membership, the model of tables under power cuts, grants, and random queries and transactions beside PostgreSQL.
Two of 20 cursors got `58000` beside faults (4022), which that check allows. In the two hostile runs workers held 772 MiB at most, and coordinators 638. These are all the runs that failed:

- **Seed 4051 found [the last second before two bad disks](bugs/the_last_second_before_two_bad_disks.md).** 706 answers lacked confirmed commits, and four were of two histories. A script showed the loss in four runs of four.
- **The audit's default schedule (4054), `snapshots` (4055) and `full_disks` (4057) are undecided.** They met the client's timeout of 20 s, and one transaction took 72 s. Most of that fell in ten minutes in which the host waited on its disk for 45% of the time,
  and two clusters stalled in the same seconds. That points at the host, and is no proof. The last two schedules then passed with new seeds (4069, 4068), which does not undo it.
  **The host does not explain two timeouts of 4054,** in a trial with a `VACUUM`, during a join and a drain. A hundred rounds that aimed at that took 3.5 s at most.
- **One of 85,076 values of functions differed from PostgreSQL's** (4008): `width_bucket(0, 9223372036854775807, -1, 12)` is 12, which is exact, where PostgreSQL gives 13.
- **133 of the 134 cases passed,** in two batches, since the first met our time limit. t7 is out of date, as before. One script of a find met that limit too, and then showed its bug.
- An upgrade (4037) and one expected failure lacked the older build at first, and ran later. All 36 expected failures showed their bugs. A run that changes a row behind the checker's back (4064) failed, as it must.

**Not run:** the audit's `hostile_alone` and `uneven_zones`, real machines, wrong clocks, torn blocks, delayed packets, S3, P9 and P78.

## The sixth repeat

Two readers who wrote none of the code repeated the check with new seeds: one on `c64ead9c`, before the fixes, and one on `d65458b9` and `8bd49d57`. **No recorded answer was wrong or stale, and no confirmed commit was lost.**
Two records of `c64ead9c` failed on availability, and none of the later builds. **Aimed cases still break 14 promises,** where the first reader counted 22. The host's 32 cores had a load of 20 to 150.
**No run met `54418f8e`,** which changes when a coordinator without a spare serves, or any later commit.

| Build | Load | Faults | Seeds | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|---|
| `c64ead9c` | All recorders, and `tests/audit` | Those below, and more | 1001 to 1050 | 1,423 | 446,364 | 106,555 | **15, in two runs** |
| `d65458b9` | Commits and reads | Mixed; etcd's bad links | 2001, 2032 | 60 | 9,537 | 3,407 | 0 |
| `d65458b9` | Features and changes, with two restores | Storm, singles, resets, I/O errors, all nodes at once | 2002, 2005, 2006, 2021, 2041 | 333 | 135,135 | 36,927 | 0 |
| `d65458b9` | Large transactions beside PostgreSQL | Mixed, moves, little memory, all nodes at once | 2022, 2026, 2030, 2040 | 306 | 9,757 | 1,173 | 0 |
| `d65458b9` | `tests/audit` | `storm`, upgrade from `fcc8f3c`, `vouched`, `damaged_member`, `hostile` twice | 2004, 2012, 2036, 2045, 929, 2008 | 92 | 121,086 | 15,431 | 0 |
| `8bd49d57` | Commits and reads; large transactions on an embedded catalog | Mixed, resets, I/O errors, storms | 3001, 2023, 2028 | 118 | 13,296 | 4,382 | 0 |
| `8bd49d57` | Changes and views, with a restore | Storm | 3005 | 63 | 30,133 | 8,955 | 0 |
| `8bd49d57` | `tests/audit` | `storm`, the upgrade, `vouched`, `unreadable`, `catalog`, `hostile` | 3004, 3012, 3036, 2038, 2035, 929 | 73 | 118,999 | 13,334 | 0 |

On `d65458b9` these held too: overload, freeing, a lost bucket, resource groups, changes of membership, the model of tables under power cuts, grants, and random queries and transactions beside PostgreSQL.
Three of 27 cursors got `58000` beside faults and `ALTER`s (2014), which that check allows. In the three hostile runs workers held 775 MiB at most, and coordinators 654. These are all the runs that failed:

- **On `c64ead9c`,** seed 1021 found [a connection that is lost in its handshake](bugs/connection_lost_in_its_handshake.md), and 1032 [a leader that commits nothing](bugs/etcd_leader_commits_nothing.md), with 14 errors. Both scripts now pass.
  A bound on the spread of CPU failed on nearly idle workers, and held under load. A run that changes a row behind the checker's back failed, as it must.
- **Of the 134 cases, 133 passed on both later builds.** t7 is out of date, as before. On `c64ead9c` c2 was also undecided, probably for an address that an earlier cut still dropped, and passed when run again.
- **Of 47 scripts of the testers' finds, 10 still showed something on `8bd49d57`.** Two came from fixes that `0a9a5937` has since undone, one in part, and six are known issues. The other two are refusals that the documents now state:
  16 fixed bytes for a `BYTEA` through Flight SQL, and the restore of a view alone after its column's rename. On `d65458b9`, 7 of 46 showed something, and one lacked its arguments.
  Three scripts on waits for memory showed no wait on `8bd49d57`, and then met our time limit. Earlier, so did two on `VACUUM`, and one lacked an argument; those three now pass.

**Not run:** real machines, wrong clocks, torn blocks, delayed packets, S3, over about ten workers, P9 and P78.

### The changed tests, from `c64ead9c` to `7c268075`

**Seven changes were less strict in some way.** The first four have their strict forms again, since `c5a23ecb`.

| Commit | Test | What it would have missed |
|---|---|---|
| `7d9e2135` | A table's earlier rows after an override | Its expected failure went, though with every spare lost the table still never reads. That is a known issue again, and the test also refuses other rows |
| `03ca184d` | `test_no_product_is_zero` | It demands `22003` where it wanted PostgreSQL's `true`. That is an expected failure again |
| `f8a1fc90` | A leader that loses packets | An election now satisfies it, and it passed once on `c64ead9c`. A second form parts the followers, and fails on that build |
| `4886f6ed` | A coordinator that others have filled | The hoarders stopped by themselves, so nothing showed that the last eighth is kept from them. One now goes on until it is refused |
| `a07e8218` | A large factor beside a tiny product | Two of its columns became constants, since **the fix gives 0 where it gave `22003`**. `0a9a5937` undid that for a divisor. For a factor it is a known issue, with a test |
| `8bd49d57` | Waits beside a neighbour | With their fix undone they are expected failures, and a closed connection counts as the refusal |
| `9b8af586` | A view that is restored by itself | It wants `2BP01` after a column's rename, where it wanted the rows. No wrong answer can pass, but a restore that worked is refused |

The others are as strict. The tests of lost disks delete or damage the workers' spares so as to lose as much as before. The test of a 2 s wait after an outage went with that wait, and its successor holds the era back for longer.
`bea35d42` wants the `2BP01` that views.md promises. The tests of pg_dump now restore too, and one wants psql to lose the table after a failed `COPY`, as it did on PostgreSQL. The cache's tests wait for their seals.
`0a9a5937` made an undone fix's test an expected failure. Each promise that guarantees.md narrowed has a known issue, but for a slower `58000`: 20 s for 5 s, under a leader that commits nothing.

## The fifth repeat

A further reader who wrote none of the code repeated the check with new seeds, on `3729c038` and then on `f5bfbcdc`. **No answer was wrong or stale, and no confirmed commit was lost.
Two breaches are open:** `VACUUM` can time out while workers fail in turn, and a hostile reader got another user's query refused. The host's 32 cores had a load of 30 to 230. These are all the runs.

| Build | Load | Faults | Seed | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|---|
| `3729c038` | Commits and reads, by three protocols | Mixed | 914 | 21 | 1,980 | 572 | 0 |
| `f5bfbcdc` | The same | Mixed | 924 | 20 | 1,904 | 584 | 0 |
| `3729c038` | Features, with a backup and its restore | Storm | 912 | 34 | 13,503 | 2,079 | 0 |
| `f5bfbcdc` | The same | Storm | 922 | 39 | 17,455 | 4,041 | 0 |
| `3729c038` | Features | Singles | 913 | 25 | 14,190 | 2,626 | 0 |
| `f5bfbcdc` | The same | Singles | 923 | 31 | 16,679 | 3,808 | 0 |
| `3729c038` | `tests/audit --races --keyed` | `storm` | 911 | 35 | 6,836 | 1,233 | **2 timeouts** |
| `3729c038` | The same, on a less busy host | `storm` | 918 | 35 | 38,210 | 6,255 | 0 |
| `f5bfbcdc` | The same | `storm` | 921 | 35 | 11,926 | 2,066 | **2 timeouts** |
| `3729c038` | The same, with no trial but that of `VACUUM` | `storm` | 919 | 35 | 34,307 | 5,771 | 0 |
| `f5bfbcdc` | The same, six side by side | `storm` | 931 to 936 | 210 | 69,014 | 12,440 | **10 timeouts, in three runs** |
| `3729c038` | `--races --keyed`, without slow readers | Upgrade from `864d94a` | 915 | 28 | 9,322 | 1,531 | 0 |
| `f5bfbcdc` | The same | The same | 925 | 28 | 15,268 | 2,388 | 0 |
| `f5bfbcdc` | The same | `vouched` | 928 | 3 | 5,158 | 1,288 | 0 |
| `3729c038` | `--races`, without slow readers | `full_disks` | 916 | 7 | 18,965 | 2,355 | 0 |
| `f5bfbcdc` | The same | `full_disks` | 926 | 7 | 38,125 | 2,379 | 0 |
| `3729c038` | Insults, five at once, without slow readers | `hostile` | 902, 904, 906 | 3 | 112,992 | 20,911 | 0 |
| `f5bfbcdc` | The same | `hostile` | 929 | 1 | 26,676 | 4,832 | **One `53000`** |
| `3729c038` | The same | `hostile_writer` | 901, 903, 905 | 3 | 58,854 | 10,441 | 0 |
| `f5bfbcdc` | The same | `hostile_writer` | 930 | 1 | 6,207 | 1,094 | 0 |

The model of tables passed under power cuts on both builds (917, 927). In the eight hostile runs no node ended. Workers held 873 MiB at most of the 1,024 allowed, and coordinators 841 of 1,536.

- **`VACUUM`.** The timeouts are those that the second repeat could not place. At a load of about 200, 13 of 115 `VACUUM`s of 100 rows got `57014` after 20 s, while workers failed every few seconds.
  The check excuses three of them. At a load of 70, the slowest of 38 took 5.9 s. We suspect that a seal rests twice as long after each failure, up to 30 s, even while a `VACUUM` waits. It has no test.
- **The refusal.** A reader sent five queries that each select several values of 60 MB. 0.2 s later a small query of the admin's got `53000` for the coordinator's memory, after 37 ms.
  One user should hold no more than half, and others should wait. The cause is not known, and it has no test.
- **Resource groups** of weights 4 and 1 still got equal shares on `3729c038`, which has only the first fix. On `f5bfbcdc` they got 3.3 to 3.5 to 1, on one coordinator or two.

**All 134 cases ran on both builds: 132 passed on `3729c038`, and 133 on `f5bfbcdc`.**

- **t7 fails on both, since the case is out of date.** It wants a plain `DECIMAL` to read `98765432101.0000000000`. Berth now gives `98765432101`, as PostgreSQL does. Its other files hold.
- **s9 was undecided on `3729c038`:** a worker did not come back, and its log was not kept. The case starts a worker once the killed one's first thread has ended, and in 8 of 20 kills others were left.
  A run to find the cause passed, but showed a start that was refused for the folder's lock. With a wait for all threads, four runs of four passed. Since `73e09299`, which no run met, a worker waits for that lock.

**Not run:** an embedded catalog under load, changes of membership, overload, the timing of freeing, JDBC, random queries beside PostgreSQL, P76, P78, and real machines.

### The changed tests, from `6c0b6b9f` to `2dc55d8b`

**Five changes are less strict in some way:**

| Commit | Test | What it would now miss |
|---|---|---|
| `eb03f2c5` | Savepoints and first rows | Its two ceilings add up to 4,110,000 bytes, where the first was 4,000,000, which a charge of 4,071,960 fails. So the limit was moved to fit. It is stricter than having none, and bounds each part. By reading, it can again take the long request's passing charge for the row's |
| `eb03f2c5` | The audit's `during` | A `57P01` from a coordinator in the 5 s after its restart is excused even for a new login or session. Only a session from before the stop needs that, and the one that was seen needed 0.15 s |
| `5e543a27` | Shuffles that would fill their workers | The timeout of 120 s gave way to the default of 5 minutes, so a crawl passes. It has 150 queries for 100, and fails on a standstill of 15 s |
| `6ed94305` | The decoding of skew splits | Its table grew after it had failed. Four splits of a bucket of under twelve row groups still decode more than the whole, which no test now meets. That is speed alone |
| `8d497c18` | Resource groups | It passes over the first 80 answers, not the first 3 s, and so over a slow host's first burst. Its load and bound are the same, and any error but `53000` now fails it |

The others are as strict:

- **The audit's `planned_changes`** excuses a trial's refused login only while that coordinator stops. Forged events showed that it still objects to one afterwards, on another coordinator or of a query,
  and to a `57P01` in a transaction, from another coordinator, or 6 s late. `doctor` objected to all 55 falsifications of record 821. Two earlier tries did not end: one met our time limit after 41, and one had a record without slow readers.
- **The Arrow dictionary and the long values** have their earlier loads again, the latter beside the newer one.
- **A continued `E'...'` string** was expected to get `0A000` in `86ae2f58`, which was weaker, and has PostgreSQL's answer again since `e993f571`. Its view is now stored in a safe spelling, which a test demands.
- The rest take off marks of expected failure, or narrow them to what is still open, with the mended forms or their like among the passing tests.

Since that reading, `during` no longer excuses a login, and the test of shuffles also runs its first form, with its 120 s. The other three stand as described.

## The fourth repeat

Someone else who wrote none of the code repeated the check with new seeds, on `81d162fa` and then on `42a5cd70`. **No answer was wrong or stale, and no confirmed commit was lost.
Two breaches are new:** resource groups ignore their weights, and full disks can give the wrong error. The host's 32 cores had a load of 60 to 150. These are all the runs.

| Build | Load | Faults | Seed | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|---|
| `81d162fa` | Commits and reads, by three protocols | Mixed | 803 | 21 | 3,261 | 1,181 | 0 |
| `42a5cd70` | The same | Mixed | 824 | 17 | 2,987 | 1,035 | 0 |
| `81d162fa` | Features, with a backup and its restore | Storm | 802 | 57 | 18,951 | 4,745 | 1 needless conflict, then a known issue |
| `42a5cd70` | The same | Storm | 822 | 50 | 19,029 | 4,404 | 0 |
| `81d162fa` | Features | Singles | 812 | 31 | 21,016 | 5,678 | 0 |
| `42a5cd70` | The same | Singles | 829 | 27 | 16,810 | 4,182 | 0 |
| `81d162fa` | Changing rows and views, embedded catalog | Storm | 816 | 48 | 24,661 | 7,243 | 0 |
| `81d162fa` | `tests/audit --races --keyed` | `storm` | 801 | 35 | 19,719 | 3,338 | 0 |
| `42a5cd70` | The same | `storm` | 821 | 35 | 18,106 | 3,052 | 0 |
| `81d162fa` | The same, without slow readers | `together` | 811 | 57 | 40,242 | 7,426 | 0 |
| `81d162fa` | The same | `vouched` | 813 | 3 | 6,661 | 1,584 | 0 |
| `81d162fa` | The same | `paused_commits` | 815 | 3 | 10,558 | 1,758 | 0 |
| `81d162fa` | The same | Upgrade from `864d94a` | 810 | 28 | 15,040 | 2,771 | **2, the check's own** |
| `42a5cd70` | The same | The same | 823 | 28 | 16,944 | 2,831 | **1, likewise** |
| `81d162fa` | `--races`, without slow readers | `full_disks` | 804 | 7 | 6,393 | 624 | **`58000`, which ended the run** |
| `42a5cd70` | The same | `full_disks` | 826 | 7 | 16,896 | 1,778 | 0 |

`tests/audit` cuts links but no power. Power cuts were in the mixed runs, the storms of features and of changing rows, and a model of tables (814), which passed. These passed too:

| Build | Check |
|---|---|
| Both | Changes of membership (805, 825). Freeing, in 5.0 s at most (806, 827). Extreme values (807, 828). Overload by 1,800 clients. Large results under kills. Transactions that stay open through long faults |
| `81d162fa` | The other aimed sequences, 16 in all: old snapshots, dead and hung disks, lasting faults, open transactions, costly queries, and 12,000 commits under a cursor |
| `42a5cd70` | The last seven of the 134 cases: r5, r9, r10, r11, r14, s5 and t13 |

- **Resource groups.** Sixty clients each of two groups, of weights 4 and 1, sent one query of 135 ms to three cores. They got 170 and 171 answers, and much the same in four other set-ups,
  also with two coordinators. With 300 clients, whose waits ran out, it was 2.2 to 1 and 1 to 1. The load does not explain a ratio. By the code, only the queue for capacity knows weights:
  the pacer before it and the workers after it go by the time of arrival. [`test_resource_groups.py`](../tests/test_resource_groups.py) shows it.
- **Full disks.** With all workers up and nearly full, an `INSERT` got `58000`, since two replicas "lack earlier commits or staged rows". The guarantees say `53100`. Nothing was committed.
  It came once. Seed 826 had no fix for it and did not meet it, nor did eight writers on three small disks, so it has no test.
- **The check was wrong twice,** and is left as it was. It objects when a trial's second login finds the port of a stopping coordinator closed. And a session that slept through its
  coordinator's whole restart read its `57P01` afterwards, which was blamed on the next fault.
- **Rows that had not been checked** (P10, P11, P14, P45, P46 and P67) held on `81d162fa`; the [list](promises.md) has the figures. Two of those scripts took three and two tries, for flaws of their own.
  A quota of 2 MiB never filled, one of 400 KiB was filled by live data and stayed full, and one of 8 MiB that was filled by history was freed before a commit failed.
  The probe of etcd's port for peers first had the wrong port, and then took a reply that was cut short, to the right key, for a refusal.

**Not run:** the hostile schedules, the other 127 cases, JDBC, random queries beside PostgreSQL, doctored records, P76, P78, and real machines.

### The changed tests, from `864d94a` to `6c0b6b9f`

**`money_from_nowhere.patch` is as strict.** It last changed in `faf2b496`, before `33dacdf`. Both forms make the conflict depend on `deleted > segment.rows`, which is never true,
so both plant the same bug. All planted patches apply, and the three that changed since only follow the code. None was built for this reading.

**Four changes are less strict, or cannot be shown to be as strict:**

| Commit | Change | The earlier form, on `42a5cd70` |
|---|---|---|
| `5ad24105` | The test of savepoints and first rows no longer has a ceiling of 4,000,000 bytes on their charge, so it would miss an overcharge. No promise names one | **Fails:** 4,071,960 are charged |
| `fc3b6613` | The Arrow dictionary's value has 20,000 bytes, where it had 50,000. Expanded, it would still pass the limit | Passes |
| `32cfe649` | Long values are made by 30 queries, where there were 60, though on a larger table | Passes |
| `3bef2676` | A number too wide for a plain `NUMERIC` may get `0A000` as well as `22003`, which is PostgreSQL's code for an overflow | Its values now fit |

The others are as strict:

- **`..._without_premises`** still demands both refusals, the old block's commit and the same rows. It now runs `FINISH UPGRADE` before the migrations may succeed. That is a cost of the fix, which the README states, and no looser check of the rows.
- **The tests of r9 and r10** were replaced by files with more cases, the same or lower limits, and some smaller loads. Both earlier tests pass: r9's on `81d162fa`, and r10's on `42a5cd70`.
- **A row too long for its worker** must now be sealed and purged, where it had to stay in the tail.
- **The audit** excuses fewer deaths, and no longer adds `load-memory` to a coordinator's limit. The simulation's floors are doubled.
- The rest take off marks of expected failure, move or add cases, or expect PostgreSQL's answer where they expected Berth's own.

## The third repeat

Someone else who wrote none of the code repeated the check on `4fb8a65`, with new seeds, for seven minutes. **No answer was wrong or stale, and no confirmed commit was lost.
One breach is new: a query failed when one zone was killed.** Eight runs and six aimed cases shared 32 cores, at a load of up to 117. Each ran once, and these are all of them.

| Load | Faults | Seed | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|
| Commits and reads, by three protocols | Mixed | 701 | 26 | 2,997 | 1,073 | 0 |
| Features, with a backup and its restore | Storm | 702 | 48 | 17,887 | 4,305 | 1 needless conflict, a known issue |
| Features | Singles, with graceful stops | 703 | 31 | 19,713 | 5,027 | 0 |
| `tests/audit --races --keyed` | `storm` | 704 | 35 | 15,215 | 2,648 | **1 query, at a zone's death** |
| The same, without slow readers | Upgrade from `33dacdf` | 710 | 28 | 17,513 | 3,018 | 0 |
| The same | `vouched` | 711 | 3 | 13,951 | 2,691 | 0 |
| The same | `paused_commits` | 712 | 3 | 9,949 | 1,631 | 0 |
| `--races`, without slow readers | `full_disks`, with 300 tries at each size | 705 | 7 | 20,901 | 1,921 | 0 |
| `--keyed`, without slow readers | Upgrade from `fcc8f3c` | 706 | 28 | 12,013 | 1,395 | 0 |

These passed too: nine changes of membership under partitions (707), and the model of tables under 13 power cuts (708) and under restarted, wiped and damaged workers (709).
**All 127 mended cases pass.**

- **The zone.** Its two workers were killed together, while every other node was up. A query of 1.2 s got `58000`, "two workers died while they ran this query": one of 982 of its kind that met a worker's or a zone's fault.
  A zone's deaths count once only if the attempts were sent before the first, so we suspect a retry that went to the second worker just before it died. That is not confirmed.
- **On full disks,** seven queries under a memory limit got `53100`, having no room to spill, and the trial that runs `VACUUM` timed out twice. The check allows both. In the storm that trial did not time out, as it had before.

**Not run:** the seven open cases, hostile statements, overload, the timing of freeing under load, an embedded catalog under load, random queries beside PostgreSQL, doctored records, and real machines.
Verdicts that rest on those are [the second repeat's](#the-second-repeat).

### A second reading of the changed tests

**Two changes are less strict than what they replaced:**

- **`668727e`** turns skew splits off in all four tests that warm the cache, after one had counted a miss. One of the others kills a worker. They no longer show that
  [a cached fragment stays whole](../docs/query-cache.md) by default, and if the cause is the one given, it does not always.
- **`7acd5e0`** excuses any failed second login of a trial, with or without a fault, and tries 30 small commits on full disks where it tried 300.
  The runs above do not lean on either: no trial of theirs was turned away, and seed 705 had 300 tries.

Both were then mended as that reader proposed. Only the two tests of exact counts keep their buckets whole. The check tries 300 commits again, and excuses only
the refusal of a coordinator that is stopping.

The others are as strict. `e5d8e9d` places a fixture's query by lot, and keeps all assertions and limits. `test_load_fidelity.py` expects the same values with the documented ten places.
`d6dcf81` adds a schedule, and allows the documented `40001` only during it. `ac9dab2` still asks a failed cursor for an error or all its rows, though no document names its `42000`.
The rest from `c8033b8` to `4fb8a65` take off marks of expected failure, or check more.

## The second repeat

Someone who wrote none of the code repeated the check with new seeds, on `0a1673b` and then on `dfc9732`. **No answer was wrong or stale, and no confirmed commit was lost.**
The breaches are of kinds that were known. The host's 32 cores had a load of 25 to 236, so no count says anything of speed. Every node was a process, and links were really cut.
The fixes to p1, p2, x8, c4 and c9 came later, and met [the third repeat](#the-third-repeat).

### What the audit has gained

- **[Ledgers](../tests/audit/ledgers.py):** tables that are swapped, archived or given a new column under open writers; `COPY`s that are aborted, cut or spoilt; labelled loads that are repeated;
  temporary tables that hide a lasting one; and a role that tries to write without a grant. Each entry must be there whole and once if it was confirmed, and never if it was refused.
- **[Trials](../tests/audit/trials.py):** a dropped column under an old reader, cursors that failed or were rolled back, a `REVOKE` beside a `TRUNCATE`, a demotion beside an open edit,
  the temporary table of a repeated load, and a late feed across a restore.
- **[Lasting faults](../tests/audit/lasting.py):** a leader that reaches no worker, new disks under a paused coordinator, uneven zones, full disks, `--vouch present`, and a rolling upgrade.

It objected to all 41 doctored records, seven of them new. Two earlier tries stopped midway, on records too short to have a slow answer to falsify. Five runs on `fcc8f3c` were the control:

| Schedule | Seed | What it found on `fcc8f3c` |
|---|---|---|
| All five | | Lost or spoilt entries under each of the three migrations, and writes without a grant. By the last run, each of the seven trials failed. Two had first been made harder, since they passed |
| `blind_leader` | 510 | The lost worker was not replaced: c2 |
| `paused_commits` | 511 | Buckets that no worker could give again: c7. Stopped at its time limit |
| `uneven_zones` | 512 | Likewise: c5. Stopped at its time limit |
| `full_disks`, twice | 513, 523 | **Nothing of its own:** it does not reach s3, which has its test |

Only doctored records have shown that it would catch a broken `COPY` or a repeated label. `vouched` had no control. It has no Flight SQL uploads, and no labels across a restore.

### Its runs

| Build | Load | Faults | Seed | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|---|
| `0a1673b` | Commits and reads, by three protocols | Mixed | 504 | 21 | 3,427 | 1,186 | 0 |
| `dfc9732` | The same | Mixed | 606 | 40 | 3,187 | 1,088 | 0 |
| `0a1673b` | Changing rows and views, with a backup and its restore | Storm | 507 | 54 | 20,474 | 3,626 | 0 |
| `dfc9732` | The same | Mixed | 607 | 32 | 19,237 | 3,135 | 0 |
| `0a1673b` | Features, with a backup and its restore | Mixed | 501 | 43 | 17,892 | 3,771 | 0 |
| `dfc9732` | The same | Storm | 604 | 41 | 16,434 | 3,113 | 1 needless conflict |
| `0a1673b` | Features, embedded catalog | Storm | 522 | 39 | 23,061 | 6,423 | 2, likewise |
| `0a1673b` | Features | Singles | 520 | 30 | 20,178 | 5,086 | 0 |
| `dfc9732` | The same | Singles | 620 | 29 | 18,297 | 4,678 | 0 |
| `0a1673b` | `tests/audit --races` | `blind_leader` | 510 | 2 | 2,152 | 473 | 0 |
| `dfc9732` | The same | `blind_leader` | 623 | 2 | 1,487 | 330 | 0 |
| `0a1673b` | The same | `paused_commits` | 511 | 3 | 5,379 | 924 | 0 |
| `dfc9732` | The same, and `--keyed` | `paused_commits` | 616 | 3 | 6,275 | 917 | 0 |
| `0a1673b` | `--races` | `uneven_zones` | 512 | 4 | 13,685 | 3,976 | **A drain of over 150 s, and a timeout.** Stopped |
| `0a1673b` | The same, without slow readers | `uneven_zones` | 516 | 3 | 5,027 | 985 | 0 |
| `0a1673b` | `--races` | `full_disks` | 513 | 7 | 7,590 | 961 | **p1,** three times |
| `dfc9732` | The same, without slow readers | `full_disks` | 602 | 7 | 15,179 | 2,412 | **The check's own** |
| `dfc9732` | The same | `full_disks` | 624 | 7 | 8,431 | 987 | 0 |
| `dfc9732` | `--races --keyed`, without slow readers | `vouched` | 601 | 3 | 4,202 | 1,111 | **The check's own** |
| `dfc9732` | `--races --keyed` | `storm` | 609 | 35 | 12,877 | 2,255 | **p1, three timeouts, and the check's own** |
| `0a1673b` | The same | Upgrade from `33dacdf` | 514 | 13 | 29,086 | 5,569 | None until it was stopped |
| `0a1673b` | The same, without slow readers | The same | 515 | 28 | 11,889 | 2,027 | 0 |
| `dfc9732` | The same | The same | 603 | 28 | 14,203 | 2,369 | **The check's own** |
| `dfc9732` | The same | The same | 625 | 28 | 15,206 | 2,590 | 0 |
| `0a1673b` | `--keyed`, without slow readers | Upgrade from `fcc8f3c` | 519 | 28 | 13,251 | 1,656 | 0 |
| `dfc9732` | The same | The same | 605 | 28 | 11,773 | 1,436 | 0 |
| `0a1673b` | 90 insults, five at once | `hostile` | 517 | 1 | 14,049 | 2,874 | **1,093 MiB for 1,024.** Stopped after the insults |
| `dfc9732` | 45 insults, five at once | `hostile_writer` | 610 | 1 | 5,907 | 1,305 | **1,144 MiB for 1,024** |

A run was *stopped* if it outlasted six minutes. Its record was checked as far as it went, and has no final queries.

- **Memory.** Workers had `memory=512MiB` and `cache=256MiB`. Each peak came just after five statements that copy a value of 29 MB for each row had been ended, a sorted `SELECT` or an `UPDATE`.
  We take it for [the old bug](#memory-again), and r10. No node ended, and no other client failed.
- **Needless conflicts** came only in storms, which restart all of a bucket's workers. That is a known issue.
- **The slow drain** waited for a query that had begun before it, and that ran into its timeout of 280 s at a load of 200. It ended eight seconds later. A graceful stop waits likewise, hence `--no-slow-readers`.
- **The three timeouts** of 20 s were in the trial that runs `VACUUM`, and each met five to nine faults in turn. The record does not name the statement, so this is not settled.
- **The check was wrong three times.** It did not know that a failed cursor refuses with `42000`. It blamed a stopping coordinator for turning away a trial's second login. And it
  took disks for never full, because small commits went on after `53100`. All three are mended, and seeds 624 and 625 came after. Those records had no other breach but the ones named.

These passed too, each in one run:

| Build | Check |
|---|---|
| `0a1673b` | Overload by 1,800 clients, with a worker killed: 564 answers, 4,756 refusals, and no wait over 33 s. Statements and upkeep under eleven lasting faults of a worker, and eleven of the leaders. Changes of membership under partitions (502). The model of tables under joins and drains (503), a paused leader (508) and 15 power cuts (521). The outcomes of 10,285 transactions (505), interleaved ones (506), and 9,974 statements beside PostgreSQL (518). Splits and waves under 19 faults (524), where three cursors got `58000`, which that check allows |
| `dfc9732` | Changes of membership (612). The model under wiped, old and damaged disks (608) and 13 power cuts (621). The outcomes of 11,737 transactions (614), and interleaved ones (613). Beside PostgreSQL, 12,743 statements (615), 612 answers to random queries (611) and 900 aggregates near views (618 to 620). 7,914 statements of roles that lack their grants (617). Extreme values through seals and backups (619). Freeing, in 6.1 s at most (622) |

**All 29 cases that had been mended since pass on `dfc9732`:** c2, c3, c6, c8, c10, c11, c13, d6, d8, d10 to d14, n9, r13, r15, s3, s4, s6, s10, s11, t16, x2, x5 to x7, x9 and x12.

**Not run:** the other 105 cases, JDBC, migrations during an upgrade from `fcc8f3c`, `hostile_alone`, a full etcd, 600 workers and real machines.

### Are the changed fault tests as strict?

The changes from `fcc8f3c` to `33dacdf` in `faults/machines.py` and `faults/test_upgrade.py` only add: a cut drops the same packets, and disks keep their size. From there to `c8033b8`, most take off
a mark of expected failure or check more. Three do otherwise:

- **s10's test** loads ten times 10,000 rows, where it loaded 100,000 at once. The earlier form passes on `dfc9732` too.
- **The test of `--vouch present`** now wipes the coordinators, since they would bring the lost commits back. A new test has those that run on or restart, and asks for more.
- **The audit** no longer excuses a result that lost its rest, nor two deaths in turn. It still excuses four, which the rule on failing nodes does not, so its figures now count them.

## The repeat after the fixes

At `fcc8f3c`, 134 aimed cases showed a bug each, and broke 63 of the [78 promises](promises.md). After the fixes, someone who wrote none of them
repeated that check with new seeds. **It found two breaches besides the open bugs,** both with causes that `fcc8f3c` has too.
Three builds were checked as the fixes came in. They were lightly optimised, and shared a host of 32 cores whose load was 20 to 140, so no count says anything of speed.
Only `scripts/faults` and `tests/audit` are in this repository. The other recorders share no code with them, and are not kept here.

Every node was a process, and links were really cut. Where a run has power cuts, each disk was a block device that lost what was not synced.

| Build | Load | Faults | Seed | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|---|
| `c4f2e67` | Commits and reads, by four protocols | Mixed | 101 | 26 | 3,552 | 1,273 | 0 |
| `1da6639` | The same | Mixed | 205 | 19 | 3,406 | 1,192 | 0 |
| `c4f2e67` | Changing rows and views, with a backup and its restore | Mixed | 104 | 34 | 18,194 | 3,040 | 0 |
| `1da6639` | Changing rows and views | Storm | 201 | 33 | 18,077 | 2,796 | 0 |
| `1da6639` | The same | Singles | 207 | 25 | 17,629 | 3,010 | 0 |
| `c4f2e67` | Features, with a backup and its restore | Mixed | 102 | 40 | 20,429 | 4,636 | 2 needless conflicts |
| `1da6639` | The same | Mixed | 202 | 30 | 17,992 | 3,695 | 1, likewise |
| `c4f2e67` | Features | Storm | 105 | 42 | 16,559 | 3,240 | 5, likewise |
| `9cce3ac` | The same | Storm | 302 | 45 | 14,324 | 3,014 | 5, likewise |
| `c4f2e67` | The same, embedded catalog | Storm | 106 | 41 | 18,691 | 4,642 | 0 |
| `1da6639` | The same, embedded catalog | Storm | 211 | 38 | 16,754 | 4,397 | 5, likewise |
| `c4f2e67` | The same, etcd | Singles | 109 | 30 | 20,975 | 6,113 | 0 |
| `c4f2e67` | `tests/audit --keyed` | `storm` | 103 | 35 | 6,105 | 882 | p1, which it excuses |
| `1da6639` | The same, embedded catalog | `storm` | 206 | 35 | 8,280 | 1,900 | p1, likewise |
| `1da6639` | The same, etcd | `together` | 203 | 57 | 12,524 | 2,183 | 0 |
| `fcc8f3c` | Migrations, as a control | Kills, pauses, cuts | 112 | 6 | 688 | 255 | **Lost rows and values:** t1 |
| `c4f2e67` | Migrations | The same | 112 | 21 | 2,111 | 889 | 0 |
| `1da6639` | The same | The same | 204 | 35 | 2,818 | 1,364 | 0 |
| `9cce3ac` | The same | The same | 301 | 20 | 2,342 | 946 | 0 |
| `c4f2e67` | `scripts/faults upgrade` | Upgrade | 1 | 36 | 64,191 | 1,797 | 0 |
| `1da6639` | The same | Upgrade | 1 | 36 | 71,128 | 1,877 | 0 |
| `1da6639` | The same, with four tellers and views | Upgrade | 208 | 27 | 77,803 | 1,774 | 0 |
| `9cce3ac` | The same | Upgrade | 208 | 27 | 76,025 | 1,717 | 0 |
| `1da6639` | Migrations | Upgrade | 209 | 27 | 3,967 | 1,750 | **[9 commits lost rows or values](#a-migration-during-an-upgrade)** |

- **Mixed** faults come one to three at a time: kills, pauses, cuts, power cuts, failed syncs, drains, and full, slow, hung, dead, empty and old disks.
  A **storm** repeats power cuts and flips bits. **Singles** are graceful stops and partial cuts of one node. An **upgrade** goes from `fcc8f3c` to the build, back, there again, and ends with `FINISH UPGRADE`.
- **Features** are labels, `version_by`, `ALTER`, expiry, `UNDROP`, `VACUUM`, rollups and an index. Their checker excuses a needless conflict under several faults, and so passed every run.
- **Migrations** race with writers: a table is copied and swapped, archived and truncated, dropped and brought back, a column is replaced, and a role's grants come and go beside DDL.

These passed too, each in one run:

| Build | Check |
|---|---|
| `c4f2e67` | A model of tables under 14 power cuts of all workers (seed 108), and under wiped and old disks (110). Changes of membership under partitions (107). An old snapshot of an etcd member, and of a zone, beside a laggard |
| `1da6639` | The model under joins and a drain (111), and under a paused leader (210). Changes of membership (212). Hung disks under a commit, a dead disk, freeing, results of 42 MB, a failed refresh, and transactions that stay open through long faults. 7,914 statements of roles that lack their grants (213) |
| `9cce3ac` | The outcomes of 19,094 transactions under pauses and restarts (214). The freshness of 61,528 shared queries (215) |

**Not run:** overload, the hostile schedules, lasting faults, comparisons of random SQL with PostgreSQL, doctored records, real machines, and, but for [a shorter check](#the-build-with-the-last-fixes), any build after `9cce3ac`.

### Two restarts fail an open UPDATE

Eighteen transactions without a rival got `40001`, all under several faults. An aimed case needs only one at a time. A block updates one row, others commit other keys,
and two of the bucket's three workers are stopped and started in turn, with their disks. Each is healthy and has caught up before the next. The `COMMIT` then gets `40001`, or, if
the other commits go on, `58000` after 8 s. Nothing is lost. It commits after one restart, or if the workers missed nothing. `fcc8f3c` and `1da6639` do the same.

By the code, a voter that missed commits fetches a peer's shortcut, and then [abstains](conflicts.md#the-replicas-check). The guarantees excuse voters that were refilled, and these were only restarted.
The `58000` [has since been given a fix](bugs/abstentions_under_a_feed.md), which only [the last build](#the-build-with-the-last-fixes) had. The `40001` is a known issue.

### A migration during an upgrade

Tables were swapped and columns replaced through an upgraded coordinator, while writers used all three. Six confirmed commits lost their rows, and three a value.
Each was a block on a coordinator that still ran `fcc8f3c`, open across the migration's commit. That is [t1](bugs/t1_ddl_loses_concurrent_writes.md), which such a coordinator still has.
No commit through an upgraded one lost anything. [Operations](../docs/upgrades.md#a-rolling-upgrade) said to pause those writers; such migrations are [now refused](bugs/t1_during_an_upgrade.md).

### The 134 cases

The eight on materialized views ran on `1da6639`, and the other 126 on `c4f2e67`. Those on lost data and rights ran again on `1da6639`, and all 78 that count as mended on `9cce3ac`.

| Verdict up to `9cce3ac` | Cases |
|---|---|
| Mended: 77 pass | a1 to a16, c1, c5, c7, c12, d1 to d5, d15 to d17, n1, n3 to n5, n7, n8, n10, p4, p5, r1 to r4, r6 to r8, r16, s1, s2, s7 to s9, s12 to s14, t1 to t6, t8 to t12, t14, t15, t17, t18, v1 to v9 |
| Mended, though its case fails | t7 |
| Open, though their cases passed once | c6 and x1, whose tests were still expected to fail |
| Open: 54 show their bug | c2 to c4, c8 to c11, c13 to c15, d6 to d14, n2, n6, n9, p1 to p3, r5, r9 to r15, s3 to s6, s10, s11, t13, t16, x2 to x14 |

- **t7 failed on all three builds,** on one file of eight. It compares the text of a plain `DECIMAL` with ten places, which since d4's fix has eighteen. The values are right, and with the column declared
  `DECIMAL(38,10)` and nothing else changed, the case passes on `c4f2e67`.
- **a14 failed on `c4f2e67`,** in the part that it shares with v4, whose fix came later. It passed on both later builds.
- **p5 was once undecided on `1da6639`,** at a load of 100: its control, on a coordinator that is cut off from all workers, got `58000`. That is an allowed answer, and we take it for slowness. Four other runs passed.

### The build with the last fixes

Someone who wrote none of the code repeated part of the check on it, with new seeds, once each. It too was lightly optimised, and the host's load reached 77.
**No answer was wrong or stale, and no confirmed commit was lost.** The needless `40001` remains.

| Load | Faults | Seed | Count | Answers | Commits | Breaches |
|---|---|---|---|---|---|---|
| Commits and reads, by four protocols | Mixed | 401 | 51 | 4,848 | 1,882 | 0 |
| Changing rows and views, with a backup and its restore | Mixed | 402 | 43 | 34,249 | 11,052 | 0 |
| Features | Storm | 403 | 54 | 26,756 | 7,659 | 1 needless conflict |
| The same, embedded catalog | Storm | 409 | 40 | 20,001 | 5,145 | 4, likewise |
| Migrations | Kills, pauses, cuts | 408 | 41 | 4,452 | 2,099 | 0 |
| `scripts/faults upgrade` | Upgrade | 1, as before | 36 | 159,623 | 2,319 | 0 |

These passed too: 14 changes of membership under partitions (404), the outcomes of 13,452 transactions under pauses and restarts (405), 257 answers with forced splits and waves
under 27 faults (406), and 7,914 statements of roles that lack their grants (407).

- **Ten more cases pass:** d7, d9, n2, x1, x3, x4, x10, x11, x13 and x14. Those of d7 and d9 now get an error, as their fixes intend. x1 depends on timing, and passed once before its fix too.
- **Of the 78 that were mended before, 76 pass.** t7 fails as before, on the text of right values.
- **p5 was undecided again:** its control got `58000`, so it did not reach its question. That error is allowed to a coordinator that is cut off, but its cause was not found.
  A copy of the control that prints the error gave the right rows in all of 35 tries, with cuts of 3 to 7 s. p5 itself was not run again, and last passed on `9cce3ac`.
- **[Two restarts](#two-restarts-fail-an-open-update) still fail an open `UPDATE`.** Under a feed, the error after 8 s is now `40001`, where it was `58000`.

Three small changes to logins came after it: more settings are let through, a try may wait for 9 s, and [a malformed SCRAM message is no guess](bugs/a14_logins_and_audit.md).

**Not run on it:** the 46 open cases, `tests/audit`, singles, migrations during an upgrade, the models of tables, the aimed faults of disks and etcd, and all that was not run before.

## Keys, seals, views and caches

With `--keyed`, four more clients change a [table](../tests/audit/jars.py) of some 60,000 rows that has a primary key, monthly partitions, an index and a
materialized view. They use feeds, `UPDATE` (also across partitions), `DELETE`, `ON CONFLICT` and `MERGE`, and two of them race for the same rows. Each transaction
learns which one it follows, so the commits form chains, and a model in Python gives the right rows at every link. Three clients ask six questions,
of which `EXPLAIN` shows that the view answers three. The writers rest for a third of the time, so that rollups are built and results kept. One more client backs up
and restores the table, and another grants and revokes it. Every cache was on, with `seal-after=2s` and `seal-bytes=256KiB`: 80 s into a storm, each worker
counted 476 to 4,068 seals and 93 to 435 hits on partial aggregates.

Each run had a virtual machine of eight cores. **Those had no nftables, so no link was cut:** `--no-cuts` pauses the node instead, and the record says so.
The faults were kills, pauses, stops, empty, old and damaged disks, and changes of workers. Their count includes the pauses in which old disks are copied.

| Build | Schedule | Seed | Faults | Answers | Commits | Answers on changing rows | Changes | Restores | Objections |
|---|---|---|---|---|---|---|---|---|---|
| `5103709` | `storm` | 9311 | 35 | 8,501 | 1,400 | 6,892 | 648 | 8 | 3, [the check's own](#where-this-check-was-wrong) |
| `5103709` | `together` | 9312 | 57 | 13,575 | 2,775 | 12,441 | 1,211 | 18 | 1, likewise |
| `b8482ef` | `run` | 9313 | 79 | 33,645 | 9,548 | 40,571 | 3,906 | 43 | 3, likewise |
| `b8482ef` | `run`, embedded | 9314 | 45 | 21,066 | 7,247 | 27,305 | 2,342 | 24 | 10, likewise |
| `b8482ef` | `together` | 9312 | 57 | 18,711 | 4,078 | 17,870 | 1,571 | 19 | 0 |
| `b8482ef` | `storm` | 9311 | 35 | 12,195 | 2,313 | 10,587 | 877 | 9 | 0 |
| `b8482ef` | `run`, embedded, with the check mended | 9314 | 45 | 24,904 | 8,831 | 31,653 | 2,808 | 26 | 0 |
| `fef8c1c` | `storm` | 9315 | 35 | 12,821 | 2,509 | 11,478 | 1,043 | 9 | 0 |

The [older promises](#the-promises) held under sealing, and freeing took 4.5 s at most. In the storms, a few slow queries gave up at a second death, as documented. The new promises:

| Promise | Seen |
|---|---|
| No key is there twice, no deleted row comes back, and a seal changes no row | Every count and sum was that of one link, and so was the number of rows that each statement reported |
| A view, an index, a cached partial, a shared query and a kept result are exact and never stale | No answer was older than a confirmed commit or an earlier answer that named its link |
| No update is lost, and after any error but `40003` or a lost connection nothing was committed | The chains hold every confirmed change, and no refused one |
| A transaction conflicts only with changes to its own keys | No writer without a rival got `40001` away from a fault. Faults were seldom a minute away, so this says little |
| With one worker or zone failed, 99.9% succeed | No answer on changing rows failed, and no change but for a lost race |
| A backup is one fresh version, and a restore gives its rows | Every restored table had the counts and sums of a time within its backup |
| A `GRANT` or `REVOKE` binds the next statement on every coordinator, also through views and kept results | All of 8,691 statements were bound |

The checker objects to all of 47 doctored records. Thirteen are new, such as a stale view, a row that the index missed, a key twice, a lost update and an old backup.

**Not checked:** cut links, power cuts and real machines; expiry; labels and `version_by`; purges and `VACUUM`; `ALTER`; `UNDROP`; backups to S3, and damaged ones;
rolling upgrades; certificates; the aimed schedules for disks and etcd; files large enough to have sections; and whether the index was used.

### Memory again

The executor had been rewritten since `5f0ba34`. The insults now switch the query cache off, or five identical ones would run once. `hostile_writer` adds 32
with JSON and regular expressions, and 13 that change rows. A worker has `memory=768MiB` and `cache=64MiB`, so it may hold 1,088 MiB.

| Build | Schedule | Seed | A worker's peak | During |
|---|---|---|---|---|
| `5103709` | `hostile` | 9301 | 1,020 MiB | `SELECT count(DISTINCT long \|\| id) FROM logs, (SELECT repeat(max(body), 900000) AS long FROM logs) l` |
| `b8482ef` | `hostile` | 9301 | **1,240 MiB** | The same |
| `fef8c1c` | `hostile` | 9301 | 956 MiB | A long `LIKE`; 948 MiB in that count |
| `5103709` | `hostile_writer`, twice | 9302 | **1,165 and 1,234 MiB** | `UPDATE notes SET body = repeat(body, 2000000) WHERE id < 99` |
| `5103709` | `hostile_alone` | 9301 | 831 MiB | 400 filtered aggregates |
| `b8482ef` | `hostile_alone` | 9301 | 836 MiB | |

**So the bug stands,** with other statements: those two make values of 29 and 64 MB. The cause is not known, and one pass of `hostile` shows little: `fef8c1c` computes an aggregate's long arguments
in slices, which may have mended the count, but `5103709` passed too. The `UPDATE` was not repeated there. The cubes and
`levenshtein` that had passed the room kept within it, and so did JSON and regular expressions. No node ended, no other client failed, and the processors were free in time.

### Where this check was wrong

Each of these was mended after a run had failed on it. The runs are counted above as they ended.

- **A coordinator has a limit besides `memory`.** Large changes took one to 3,188 MiB, where the check allowed 1,216. `load-memory` was at its default of 3 GiB, which only `--help`
  mentioned. The check now adds that setting if it is given. At 256 MiB, the peak under five at once was 1,018 MiB.
  That weakened the check. [Loads now fit within `memory`](bugs/loads_lay_outside_memory.md), and the bound is what it was.
- **A kept result needs no replica.** Thirteen lookups that had been answered before got their right rows while all their bucket's replicas were away, where the check demanded `58000`.
  Lookups now switch the cache off, which also keeps a kept result from standing in for a refilled replica.
- **A `MERGE` that races a rival's insert gets `23505`,** as documented. That is now allowed where the record shows the rival's commit, and nowhere else.
- **Two resting clients kept their sessions** while the coordinator was killed and came back, and their next statement failed with no fault under way. They now rest without one.

### The changes to fault tests

The changes to `tests/faults` between `d31dc82` and `fef8c1c`, which the code's authors had made, were read against what each test demanded before.

| Change | As strict? |
|---|---|
| Five tests that send one query many times switch the cache off | Yes. Without that they would have become weaker |
| The window that must pass a query's memory limit has another frame | Yes. The limit and the error are the same, and the old query must now be answered within that limit |
| The test of buffers that wait for a reader sorts its result | Yes. Its assertions are the same, and an unsorted result no longer fills buffers |
| A large result's holder is paused with all other workers | Yes, for its assertions. A pause of the holder alone has moved to `test_results.py` |
| The bank has 30,000 accounts and late batches, and reports two breaches at once | Yes, and stricter |
| A disk full of tails waits for all its seals | Yes. Both conditions must hold within the same 180 s. Their order was no promise |
| The simulation runs 1,000 seeds in place of 500, with the same floors | Yes for every promise. A rare event need only be half as frequent |
| The harness's readers now have the query cache on | **A little weaker,** since repeated dashboards may share a run or skip files, and so give faults less to hit. It is what users run, and kept results are off |

## DDL, disks and a hostile reader

For these rounds the load gained two clients that race to replace two tables in one transaction, and end it by a commit, a rollback, an error,
a disconnect, a cancel or a timeout of 1 to 30 ms. Two more read both tables. Another sends one statement in six time zones, and Python's `zoneinfo` is its judge.

The first round ran on a build of about `288f168`, and the second, with new seeds, on `5b2a88d`. Each run on one host had a virtual machine of four or six
cores to itself. Two runs of each round shared nine machines with TLS, through 16 faults: eleven power cuts, six of them of all nine, after three of which an etcd
member and a zone came back old or empty.

| Build | Runs | Faults on one host | Answers | Commits | Replacements, done | Undone or unknown | Looks at them | Answers in time zones |
|---|---|---|---|---|---|---|---|---|
| First | 20 | 409 | 232,289 | 60,517 | 12,775 | 12,857 | 155,020 | 32,483 |
| `5b2a88d` | 18 | 364 | 182,671 | 47,220 | 9,654 | 10,941 | 120,885 | 27,536 |

The [older promises](#the-promises) held again, and freeing took 4.5 s at most. The new ones, on `5b2a88d`:

| Promise | Schedule | Seen |
|---|---|---|
| DDL and rows take effect together or not at all. A reader gets the old table or the new one | all | No look was stale, torn, empty or missing |
| A commit obeys its timeout and a cancel, and has then committed nothing | all; `failing` | None of 2,487 that got `57014` appeared. With two disks hung, the longest took 20.4 s of its 20 |
| Sessions have their own time zones | all | Every answer exact, prepared or not |
| The promises hold under two to four faults at once, with lost disks among them | `together` | 20 bouts for each kind of catalog. One [false alarm](#what-these-rounds-found) |
| No rollback of an etcd member's disk loses a commit | `snapshots` | A block snapshot beside a laggard, with each of the other two killed, paused or cut off: `58000`, and nothing lost |
| A member with a damaged database catches up first | `damaged_member` | Twelve starts of all three together, and none ended or gave a wrong answer |
| Unreadable data is kept | `unreadable` | Every worker's packs were garbled for 45 s, four times, and mended in two zones. Nothing was lost |
| A failed disk is noticed in 30 s, and its worker replaced | `failing` | A hung one in 19 s, a failing one in 8 s |
| The catalog does not grow while somebody reads. A full etcd says so, and recovers | `catalog` | 3 MiB through four minutes under one query. Then `53100`, and commits again with a larger quota |
| No statement ends a node, and a cancel or timeout frees the processors in 10 s | `hostile_alone` | [90 statements](../tests/audit/insults.py), and 14 relatives that are not kept: none ended a node, and the processors were idle within 2 s |
| None takes a node past its limits and 256 MiB. Clients' memory is bounded, and floods keep out no health check | `hostile` | Five of each at once, 120 hoarding sessions and 8,400 connections without a login failed no other client. **A worker held 1,112 MiB where 1,088 are allowed** |
| A later build opens the data of `5970c6f` | `storm` | With both kinds of catalog |

### The repeat on `5f0ba34`

That build changes the allocator and the meter, to mend the 24 MiB. It met `hostile` (seed 9301), `hostile_alone`, `storm`, `together` and two aimed runs, once each and side by side on a busy host:
75 faults, 84,894 answers and 22,541 commits. No row was wrong or stale, no commit was lost, and no node ended by itself. The statement that had passed the room peaked at 1,028 MiB in 60 bouts.

**`hostile` does not pass.** Where 1,088 MiB are allowed, five at once of a `CUBE` of twelve expressions took a worker to 1,188 MiB, and five of a long `levenshtein` to 1,089.
Thirty more bouts of cubes peaked at 1,056 MiB, and at 1,046 on `5b2a88d`. One statement at a time peaked at 835 MiB. The cause is not known. Rows that wait between operators
[are charged to nobody](function-bounds.md), which is where to look first.

Killing two workers of one zone at once failed 2 of 9,647 queries by the rule of two deaths.

### What these rounds found

1. **Wrong rows were stored, with no fault.** A `VALUES` list anywhere inside an `INSERT` took the table's types, so
   `INSERT INTO t SELECT x * 10 FROM (VALUES (1.5)) v(x)` stored 20 in an integer column. A statement that was meant to divide by zero showed it, by failing otherwise. Mended.
2. **One statement ended every worker.** `GROUP BY CUBE` of twelve expressions over 400,000 rows took workers limited to 768 MiB to 10 GB and more, long after
   its timeout. 400 filtered aggregates took them to 1,706 MiB. Mended. **Still open:** five costly statements at once can pass the room by a little: by 120 MiB at
   most in the first round, and by 24 in the second, with `replace(repeat('a', 30000 + id::int % 2), 'a', repeat(body, 1000))`.
3. **An etcd member started on a damaged database** when the others had no quorum to compare it with, and etcd then ended. Once a second member waited for it, and the catalog
   stayed down; that run was given up, and is not counted above. Mended.

**A long query now fails when two workers are killed under it in turn,** even many seconds apart. That is the documented guard against a query that kills workers, and it
cost six slow queries in three runs of the first round before the check allowed for it. The check excuses that error only where its record shows both deaths, and now stops each worker gracefully before
wiping it under a late query, which must still be answered.

**The check was wrong once.** In `together`, a `DROP` that got `57P01` had taken effect. psycopg follows a `DROP`, like a `ROLLBACK`, with `DEALLOCATE ALL`, and reports that statement's
error as the `DROP`'s. Under aimed stops all 30 such cases came from there, and none of 440 statements sent by libpq alone took effect after a `57P01`. That client now prepares nothing, with the verdict
left as it was. The same seed then passed, in a run that is not counted above.

**Not covered:** an hour's commits under a cursor, and 100 of them a second; unknown format versions; an operator's vouching; a hostile admin, or hostile Flight SQL; and all that needs scale.
Memory is the processes' anonymous pages, sampled every 50 ms. On the nine machines the record does not hold the faults, so the 99.9% was not judged there.

## The promises

The figures add up the eight [runs](#the-runs) on `0a97576`. Those of `adf1532` [follow](#the-repeat-on-adf1532).

| Promise | Seen |
|---|---|
| The exact rows of one version or an error, also when shares are redone, cut, raced or relayed, and for plans | 177,632 answers, all exact, and in order where one was asked for |
| A query keeps its version while commits and repairs go on | 67 late plans, of up to 89 s, and 32 cursors were exact. No late plan failed under single faults |
| A table that is dropped and made again shows one state, and no old one | 39,681 looks at 1,703 tables of one name |
| An upgrade is a stop and a start | Two runs began with a minute on `d54e05f`, and went on with its disks |
| No `berth.*` setting changes an answer | 140,435 of those were under forced settings |
| No older than any commit confirmed or answer given before, on any coordinator | None stale |
| A transaction is visible whole, at one place in one order | Each version seen holds all smaller ones |
| A confirmed commit is never lost | None of 51,141, of which 4,237 wrote to nearly every bucket |
| After any error but `40003` or a lost connection, nothing was committed | None of 2,037 that failed and 2,651 rolled back appeared |
| A replica or etcd member with an old or empty disk does not answer or vote early | With only it and a laggard awake: `58000`, nothing stale |
| Beside a quorum, an etcd member whose witness was rolled back too, or whose database is damaged, does no harm | No statement failed, none was stale |
| A damaged replica does not answer | With bits flipped in every file of a worker, no statement failed or was wrong |
| A worker is healthy only once it has fetched what it lacks | It answered alone when its two peers were killed at that moment |
| A disk may be discarded when `berth_replicas_lagging` is zero everywhere | Every worker was wiped in turn, and nothing was lost |
| An old copy of an embedded catalog refuses to serve, even if it lacks one commit | Statements got `58000`. With the true file back, nothing was lost |
| An empty one refuses any statement that names a table | All got `58000`, and none `42P01` |
| With all replicas of a bucket gone, queries that need it get `58000`, and the others are answered | 43 and 43 lookups, each as `system.replicas` foretold |
| With one worker failed, 99.9% succeed. One zone of three may be down | Of 73,975 queries and 22,186 transactions that met a worker's or a zone's fault, or a change of workers, two failed: cursors, by the breach since mended |
| Losing a coordinator costs only its connections, and losing an etcd member, the leader too, no query | Of 32,027 queries and 10,521 transactions, three failed: cursors again |
| Adding and draining workers, and SIGTERM, fail nothing. A coordinator ends connections with `57P01`, between transactions | 52 such errors, upgrades included, and no other |
| A long query holds up SIGTERM for 20 s on a worker, and 60 s on a coordinator | 20.0 and 60.0 s |
| A worker that stays away is replaced | With no failure |
| Only the documented errors, and no node ends by itself | No other but the cursors' `57014`. `40003` came up once |
| A query that passes its own memory limit spills or fails with `53200` | Limited to 256 kB, 1 MB or 4 MB: 6,790 exact answers, and 1,321 such errors |
| Under overload, an answer or `53000`, and never an endless wait | Refused for a full queue, and for the wait. The longest transaction of any run took 19 s |
| A cancel, disconnect or timeout frees every instance and buffer in 10 s | 0.2 s at most, by `/v1/instances` |
| So does a killed, paused or cut-off coordinator | 4.6 s at most |
| A client that stops reading holds its result for a minute | Freed after 63 s |
| Reading a little starts that minute again | **Broken then:** 12 cursors were cancelled. Mended in `adf1532` |

Tried once, without faults, by a script that is not kept: an export loads back to the same rows, in 4,096 buckets; so does a restored copy of the
files; a worker of another build is refused; six kinds of bad plan are refused by their fragment's name; a commit into a table that was
made again meanwhile fails whole; a cursor outlives its table's `DROP`; `CREATE TABLE AS` shows no rows before its commit; HTTP answers.

**Not checked then:**

- A worker's own memory limit, freed reservations, and tables larger than memory.
- Full disks, failed syncs, the bound on spills, the scrub, vouching for lost etcd members, resource groups, and the order in which queries are admitted.
- p95 under 3 s at scale, herding, skew, fan-out and placement: these tables stay under a million rows, on eight workers at most.
- The rest of `sql.md`, Substrait, other clients, roles, the console,
  the tutorial and the README's figures.

## The runs

**One host,** busy with other work, follows [`schedule.py`](../tests/audit/schedule.py): each fault on one node, then on
zones and on several nodes, then disks are wiped in turn and damaged, a worker is added, one drained and one lost for good, and last all are killed. Cut-off
nodes stay within the clients' reach. The old embedded catalog first meets only the zone that missed its last commit too.
**A storm** is twelve faults of single workers in quick turn, with disks that are seconds old, then three of zones, then all
workers and all nodes are killed. The one with an embedded catalog had caches of 8 MiB.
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
| `adf1532` | One host, etcd, 6 workers | 111 | 79 | 45,770 | 15,108 | 156 | 0 | 17 | 0 |
| `adf1532` | One host, embedded, 4 workers | 112 | 45 | 22,473 | 7,049 | 11,406 | 0 | 116 | 0 |
| `adf1532` | Upgrade and two storms, etcd | 117 | 71 | 24,442 | 5,969 | 2 | 0 | 29 | 0 |
| `adf1532` | Upgrade and a storm, embedded | 118 | 36 | 14,703 | 4,176 | 1 | 0 | 16 | 0 |
| `adf1532` | Twelve machines, etcd | 113 | 24 | 33,649 | 6,075 | 2 | 0 | 83 | 0 |
| `adf1532` | Twelve machines, embedded | 114 | 24 | 33,708 | 7,796 | 0 | 0 | 94 | 0 |
| `adf1532` | Overload, full queue | 115 | | 1,862 | 12 | 0 | 30,734 | 0 | 0 |
| `adf1532` | Overload, long wait | 116 | | 282 | 5 | 0 | 14,148 | 0 | 0 |
| `0a97576` | One host, etcd, 6 workers | 111 | 79 | 48,830 | 16,486 | 152 | 0 | 21 | **5** |
| `0a97576` | One host, embedded, 4 workers | 112 | 45 | 25,251 | 8,054 | 11,790 | 0 | 118 | **2** |
| `0a97576` | Upgrade and two storms, etcd | 117 | 71 | 28,719 | 7,414 | 1 | 0 | 29 | **1** |
| `0a97576` | Upgrade and a storm, embedded | 118 | 36 | 14,612 | 3,970 | 0 | 0 | 17 | **1** |
| `0a97576` | Twelve machines, etcd | 113 | 24 | 28,144 | 6,270 | 19 | 0 | 94 | **1** |
| `0a97576` | Twelve machines, embedded | 114 | 24 | 30,309 | 8,927 | 9 | 0 | 80 | **2** |
| `0a97576` | Overload, full queue | 115 | | 1,231 | 15 | 0 | 36,108 | 0 | 0 |
| `0a97576` | Overload, long wait | 116 | | 536 | 5 | 0 | 14,297 | 0 | 0 |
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

The twelve breaches on `0a97576` are all the cursor's. The runs on one host shared it with each other and with other work, so the
counts say nothing of speed. The builds before it met no wide commits, slow readers or remade tables.

The builds before `1b83fc1` met a smaller check, of 21 statements and fewer kinds of fault. It passed over failed logins and clients
that died, and checked no order of rows.

## The repeat on `adf1532`

That build counts a small `FETCH` as reading, and changes how work is redone after leases lapse. All eight runs were made again, once each,
with the same seeds and the check unchanged. **None had a breach.**

- 176,889 answers were exact and none stale, and none of 46,190 confirmed commits was lost. So too with 38,011 looks at remade tables.
- 75 late plans and 33 cursors were exact. Seven of those cursors lasted over a minute, and no reader got `57014`.
- Of 76,662 queries and 21,729 transactions that met a worker's or a zone's fault, two failed. Both were cursors that lost the worker
  with the rest of their result, which is the stated limit.
- A lost coordinator's query was freed in 4.5 s at most, and an unread result after 63 s. The things tried once, without faults, held again.

**What differed, or was not repeated.** The runs on one host all ran side by side, but for the two of overload, which took turns beside the rest.
The machines' 24 faults were scheduled anew from the description above, over nine minutes, so their order and timing are not those of the
earlier runs. They include the six power cuts of all servers. Freeing on machines was timed for a coordinator that was paused and one that lost power, and not for one cut off.
The doctored records were not tried again, and what was [not checked](#the-promises) before is still not.

## What was found

**A cursor that was read slowly was cancelled as if it were not read.** With a `FETCH` of 20 or 200 rows every 5 s from a large result,
it ended after 60 s in `57014`, "the client read none of the result". No fault was needed. That was on `0a97576`.
`adf1532` mends it: after 75 s of fetching 20 rows at a time, the cursor gave all its 300,000.

**On `505b3f9` and just before it, a long query failed although only one worker was ever down.** A repaired replica held only the newest head. Once a bucket's
holders had lost their disks in turn, or two had and the third was killed, none could give the query's version: `58000`. `d54e05f`, from before
compaction moved to the head, answered. `0a97576` mends it. The case is kept in `test_replicas.py`, and as a step of the schedule. Failures of
slow queries are now counted apart, since the one in a thousand that may fail had hidden these.

**A cursor over a large result ends in `58000` when the one worker that holds it is killed or stopped.** The documents did not
except that from their 99.9%. They now do, and the check passes over that error once rows have been fetched.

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

On the machines, the check also objected that the endless query sent to a paused coordinator had no recorded end. The script that sent it had left
before the query, which the woken coordinator ran again, could end. The workers had let go of it in 4.5 s.

Short of a breach, on earlier builds:

- **This check missed a bug.** On `591462d` the harness saw etcd lose its quorum for good, when one member failed while
  another was rejoining. Eight tries here at such a moment all recovered, so a pass says little about windows that narrow.
- After all servers lost power, for about a second, commits resumed within 2 to 6 s of the last start with etcd, and 1 s with the
  embedded catalog. Nobody had to vouch for an etcd member.
- Of 25 commits whose outcome was unknown, four had taken effect: look before repeating one.
- A coordinator that wakes from a pause runs its queries again, if their clients still wait. A long one then holds up
  SIGTERM for all of `drain-timeout`.
- Writers queue with readers: with a full queue, 226 of 232 transactions were refused with `53000`. That is as documented,
  but a cluster that must keep loading when busy should give its writers a resource group. That was not tried.

## The ninth repeat again, with the binder

The same checks with new seeds, all at once, on the build that first had both the keepers and the binder (5a8e7f4c). No run was repeated.

| Check | Seed | Faults | Answers | Commits | Breaches |
|---|---|---|---|---|---|
| The record of clients | 14201 | 21 | 3,221 | 1,181 | 0 |
| Zones and blackouts | 14202 | 3 | 566 | 1,854 | 0 |
| Churn of keepers | 14203 | 41 | 6,407 | 7,924 | 0 |
| Changing rows, with views | 14205 | 37 | 25,899 | 8,330 | 0 |

`scripts/faults run` with bad disks of etcd (seed 14204) and `scripts/faults upgrade` from 5c98419e kept every promise too.
Of the reproductions of old bugs, 133 of 140 hold, none shows its bug, and seven are undecided. The set-up of t3, x3 and x8 is now refused, and copies that change only that hold.
s8 and t17 wait for one worker to be healthy while other keepers are down, which can no longer happen after all have stopped. Two get `58000` in their controls. c6 reads with two workers of three dead, and so without most keepers.
p5 cuts a coordinator off from all workers for some seconds. It has also been undecided on a busy host before, and its cause here was not established.

## With writes on workers, replaced partitions and shares

New seeds, on the first build that had all of these.

| Check | Seed | Faults | Answers | Commits | Breaches |
|---|---|---|---|---|---|
| Large writes | 17101 | 29 | 1,105 | 730 | 0 |
| The record of clients | 17102 | 24 | 2,983 | 1,014 | 0 |
| Zones and blackouts | 17103 | 7 | 1,032 | 3,863 | 0 |
| `scripts/faults run`, on 21 workers | 17104 | 40 | 23,309 | 370 | 0 |
| `scripts/faults upgrade` from 5c98419e | 17105 | 27 | 94,548 | 1,847 | 0 |
| Feeds, `ALTER`, expiry and a restore | 17106 | 31 | 13,339 | 4,159 | 0 |
| Changing rows, with views | 17107 | 34 | 22,606 | 6,888 | 0 |

The first is new. Its transactions insert, update, merge, overwrite and drop partitions, and change layouts, with forced hedges, splits and relays.
Each also sets a token, which readers get with the table's sums, so a model says what every answer must be. No request that met one worker's fault failed.
Six seconds after the tables were purged, no worker had a segment, and none kept a deleted one open.

**Aimed cases found two bugs,** both mended:

- `ALTER TABLE t SET (partition_interval = 'day'), DROP PARTITION ('2026-03-01')` dropped all of March. Either interval could be meant, so it is now refused.
- A large `DELETE` from a table in `lost_and_found`, or from its restored copy, got `XX000` and not `42809`. No row was lost.

**The checks were wrong three times.** A rehearsal (17100) took the disk probe's file, which has no name on purpose, for a leak. A case of erasure counted
other tables' files, and passed on a cluster of its own. Run 17106 failed because it left out three workloads (labels, large tables and erasure), whose SQL
shifts by a `bigint` or overflows an integer, which PostgreSQL's types do not allow either. With two casts and the same seed all ten ran, with 18,490 answers, 5,634 commits and no breach.

Not checked: shares' weights under faults, and large writes under power cuts or on tables larger than memory. No counter showed that a seal had adopted a segment.

| Changed test | Weaker? |
|---|---|
| `test_layout_changes.py` | Hardly. Its kills and pauses now surely strike an awaited attempt. But the coordinator is now killed while one worker is paused, and not while all copy |
| `test_results.py`, writes through a loss | By itself, yes: it is held to the coordinator's path. `test_writes_under_faults.py` has such a `MERGE` on workers |
| `test_chosen_input.py`, a large load's check | No, for the coordinator's path. No test cancels the check of segments that workers staged |
| `test_delays.py`, two restarts | No. The query is no shorter on a quiet host |
| Admission's tests in `capacity.rs` | In part. Two went with the old rule. That waiting lookups hold back a rival's scans is no longer asserted. `crowding.rs` checks weights and unused room |
| `test_spilling.py`, a scan's bytes | A little: 2 to 8 bytes a row, where it was within 5%. A new case keeps the 5% |
| `test_lost_disks.py`, merged commits | It asks for something else: the table keeps the lost commit and is listed, where the known bug wanted the earlier row alone |
