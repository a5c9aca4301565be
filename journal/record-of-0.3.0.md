# The record of clients before 0.3.0

Someone who wrote none of the code listed what the requirements and the manual promise, recorded what clients sent and got back while nodes and the object store failed, and held the record to that list.
The final code is c9a4d46e. The recorders are not in this repository, and take only the starting and stopping of nodes from its tests. The machine was busy throughout, at a load of 10 to 170 on 32 cores.

**No answer was wrong or stale, and no confirmed commit was lost.** Five of the 40 runs on the final code failed: [see below](#what-failed). One of them stored rows twice, as the manual says that it will.

## The promises

The 123 promises of [the last record](record-of-0.2.1.md) stand, as [the guarantees](../docs/guarantees.md) now word them. Those marked *new* are of this release. The names are those of [the runs](#the-runs).

| Promise | Checked by |
|---|---|
| Exact rows or an error, at one version, no older than a confirmed commit or an earlier answer | dashboards, protocols, harness |
| Commits are whole, in one order, never lost, and absent after any error but `40003` or a lost connection | dashboards, protocols, outcomes, power cuts, keepers |
| One failed worker, etcd member or other coordinator fails almost no request | dashboards (single), protocols, member |
| Overload gives an answer or `53000`, and no endless wait. *New:* whole pages, also by `berth.page` | overload, which counts torn pages and sets no limit on them |
| A cancel, a timeout, a disconnect or a lost coordinator frees all in 10 s. *New:* also in proofs and borrowed joins | freeing, harness |
| A large result has each row once, and a split bucket changes no answer | waves, splits |
| Summaries, views and shared results change no answer. *New:* nor do borrowed columns, proven keys, bitmaps, an early top N or shared plans | dashboards; definitions and proofs, which compare Berth with its own plain plans |
| SQL means what it does in PostgreSQL. *New:* the fixes to subqueries | subqueries, large queries |
| No key is there twice, no update is lost, no deleted row returns, and a late change is ignored. *New:* with keys found by bisection | keys, archives, dashboards, storage |
| Seals, merges, expiry and changes of layout or columns change no other row | keys, storage, writes, harness |
| A label or a file of `RESUME` is loaded once. *New:* the rule after restores, labels in one table's backup, and more than 10,000 of them | labels, moved labels, old labels, lake |
| Purged rows leave every disk. *New:* also borrowed columns | erasure |
| A node with an empty, old, damaged or full disk catches up before it answers, and so does the catalog | dashboards, protocols, damage, keepers, operator |
| Workers are added, drained and replaced under load. *New:* `UNDRAIN`, and a drained worker stays out and says so | dashboards (drain), operator, harness |
| A backup or a snapshot is one version, a restore gives that or changes nothing, and a prune harms no backup that stays. *New:* when S3 fails | store, power cuts, dashboards, operator |
| Loads, queries and exports of files give each row once or an error | lake |
| A rolling upgrade and its rollback fail nothing but with `57P01`. *New:* in the order that `berth upgrade` names | dashboards (upgrade), keys (from 0.2.1), old labels |
| The data and backups of earlier releases open | archives |
| Grants and policies bind every later read. *New:* the rights of then | revocations, policies, protocols |
| The history shows a role its own statements, and no constant. *New:* its tables and plans, and the metrics of a table's last commit and a backup's age | history |
| *New:* a cut-off coordinator is unhealthy and refuses logins, and a slow leader of etcd is replaced | Only [earlier bugs' cases](#the-cases-of-earlier-bugs), and the project's tests |
| Limits of memory and planning, resource groups, logins, certificates, single sign-on, Iceberg, types of files, a full etcd, accepting a loss. *New:* one database's name, what comes back closed, copies that keep a feed's deletes | The project's tests, and in part those cases |
| *New:* the console, the alerts, the Helm chart, `SELECT INTO` and the new functions, spilling of long sets, read replicas of large buckets | Only the project's tests |
| A p95 of 3 s on 600 workers, placement without herding, and the figures for speed | Only the project's benchmarks |
| 900 TB, a real Kubernetes, a real Grafana, AWS, labels for a whole real day | Nothing |

## The runs

A number before a colon is a seed. Seeds from 900 ran on a build of the day before its last fixes, and those from 910 on one with 8e881884. No failed run was repeated on its build with its seed, and no limit was changed.

| Run | What it does | On the final code | Before |
|---|---|---|---|
| dashboards, single | 18 queries beside a feed and a bank, held to DuckDB. One node at a time is killed, paused, cut off, emptied or put back | 3005: 3,768 requests, 15 faults | 900: 2,590, 13 |
| storm | Up to four nodes at once, or all | 3002: 3,786, 32 | |
| embedded | The same, without etcd | 3014: 1,348, 13 | |
| zones | A zone, with a member and a coordinator | 3015: 1,339, 16 | |
| limits | Full disks, and too few open files | 3016: 2,286, 6 | |
| drain | Drains that are undone halfway, at the end, or after a restart with an old disk | 3008: 3,293, 7 drains | 902: 1,953, 4 |
| upgrade | From 069de347, back, and forth again, as `berth upgrade` says | 3001: 4,190, 32 restarts | 903: 4,193, 32 |
| upgrade by hand | The same in the manual's order | 3013: 5,541, 32 restarts and 12 faults | 901: 4,353, 32 restarts |
| protocols | PostgreSQL's, HTTP and Flight SQL, with power cuts and failing disks | **3011: failed.** 2,161 answers, 765 commits, 14 faults | 900: 1,240, 487, 10 |
| harness | [The project's own](../docs/fault-testing.md), on six workers | 3004: 53,111 answers, 37 faults | 900: 68,474, 35 |
| keys | Keys of one to three columns and 14 types, in many orders, held to a dictionary | 3003: 61 tables, 3.4 million changes, 16 faults | 900: 37, 2.1, 8. 903: 75, 3.9, 19. 911: 93, 5.1, 12 |
| keys from 0.2.1 | The same through an upgrade | 3006: 70, 3.3, 13 | 901: 45, 2.2, 10. 910: 154, 7.7, 18 |
| archives | Upserts and deletes in 112 tables of 24 archives of `tests/compat` | **3007: failed.** 1,021 changes | 900: 1,023 |
| history | Three roles' statements, each looked up | 3009: 1,793 requests, 11 faults | **900: failed.** 901: 1,466, 10. 911: 2,925, 17 |
| store | Backups, prunes and restores while S3 drops, cuts and refuses replies | 3010: 9 backups, 13 restores, 256 bad replies, 13 faults | 900: 12, 19, 391, 10. 911: 24, 29, 666, 16 |
| lake | Loads and exports, likewise | 3012: 15 loads, 15 exports, 12 faults | 900: 11, 13, 9 |
| power cuts | All disks drop what was not synced | 3017: 403 commits, 11 cuts | 900: 260, 9 |
| labels | Repeats, beside restores | 3018: 828 requests, 10 faults | 900: 663 requests |
| moved labels | 55 histories of a table, restored here and elsewhere | Held | Held |
| old labels | Labels through an upgrade, and 21,120 later ones | **Failed** | **Failed** |
| definitions | Fast plans against plain ones, through DDL and restores | 3019: 745 comparisons | 900: 405 |
| proofs | The same, while keys stop and start being unique | 3020: 1,932 | 900: 1,764 |
| freeing | Twelve queries, ended in six ways | Held | Held |
| overload | Up to 24 pages a second, with three faults | 3021: 2,400 pages, 1 torn. Only one of its five busy phases had refusals | 900: 2,333, 91 torn, 88 of them beside a paused coordinator |
| erasure | Searches the nodes' files after six kinds of purge | Held | Held |
| member | An etcd member and a coordinator are lost | 1,079 requests, 18 faults | 1,107, 18 |
| subqueries | Random statements against PostgreSQL | 3022: 4,475 | **900: failed,** of 3,281. 910: 11,012 |
| large queries | The same on large tables, with random settings | 3023: 304 | 900: 363. 910: 661 |
| revocations | Reads after changes of rights | 3024: 3,723 reads | 900: 2,223 |
| policies | Against a copy without the hidden rows | 3025: 1,000 answers | 900: 300 |
| waves | Large results under faults | 3026: 58 results, 7 faults | 900: 25, 5 |
| keepers | Faults of the catalog and its keepers | 3027: 2,935 commits, 3 rounds | 900: 676, 3 |
| outcomes | What each commit was told | 3028: 3,827 transactions | 900: 2,689 |
| damage | One worker's files are spoiled | 3029: 492 comparisons | 900: 850 |
| operator | The recovery pages, under writers | 3030: 198 commits | 900: 264 |
| storage | A model of tables, with expiry | 3031: 483 checks | 900: 426 |
| splits | A hot bucket | 3032: 5,182 reads, 1 fault | 900: 7,532, 2 |
| writes | Large writes, batches and snapshots | **3033: failed.** 1,964 answers, 11 faults | **910: failed.** 2,705 answers, 22 faults |
| Two aimed cases | Finds 2 and 3 below | The subqueries held. **The backup failed** | **Both failed,** and the subqueries held after 8e881884 |

These ran only before the last fixes, and held: long statements that are ended (900: 12), changes of membership (900: 410 commits), roles without grants (900: 4,214 statements), nested names (910: 8,707 queries),
skipping (910: 300 scans), summaries under faults (910: 6,224 answers), and a blackout (910: 336 commits).

**Can they fail?** The checker of protocols caught all of 20 forged records, and that of dashboards a stale answer. Keys, archives, history and store each failed once a row or a change was forged. The others were not tried so.

## What failed

| | Run | What happened | Verdict |
|---|---|---|---|
| 1 | old labels | With every node upgraded, but before `FINISH UPGRADE`, four loads were repeated after 10,560 others, and stored twice with no error | Real, and [a stated limit](../docs/upgrades.md#finish-the-upgrade). It was stated once this case had first found it. After `FINISH UPGRADE` the case holds |
| 2 | subqueries, 900 | A correlated aggregate over a join got `XX000`, where 0.2.1 answered | Real, and in no release. 8e881884 had just fixed it |
| 3 | history, 900; the aimed backup | An admin's `BACKUP` may write into a node's own folders, though the manual said that nobody reaches those | The manual was narrowed to reads and exports. The backup is still taken. The recorder now provokes a failed backup in another way |
| 4 | protocols, 3011 | A coordinator that could hear nobody refused two logins. The checker knows no such error | [The new behaviour](../docs/operations.md#what-healthy-means). Both came during that fault |
| 5 | writes, 910 and 3033 | After `RESTORE TABLE ... AS`, the repeat of a label got `42710`, and its client ended | [The new rule](../docs/feeds.md#after-a-restore), which the recorder does not know. No answer was wrong |
| 6 | archives, 3007 | A `DELETE` found no row where a read had just seen one | The restored table keeps 30 days, and its row was of 2020. The model knows no expiry |

## The cases of earlier bugs

Each of 306 scripts repeats one bug of an earlier release. On the final code 291 held, 3 showed their bug, and 12 could not tell. Before the last fixes that was 292, 4 and 10.

| Cases | Result |
|---|---|
| 3 | Show stated limits: a [quotient in Arrow](../docs/types.md#results-in-arrow) is rounded, a numeric key drops its last zeros, and five [known outages](../docs/known-issues.md#outages) |
| 1 | A long transaction's writes grow by the square of its statements, which is a known issue. It showed before the last fixes and not after, and none of them aimed at it |
| 5 | Read an Iceberg folder in a way that now gets `58030` |
| 3 | Berth now refuses their set-up: a restored policy, and two cases of the keepers |
| 2 | Need the binary of 0.1.0 |
| 1 | Met the `42710` of find 5. It held before the last fixes |
| 1 | Its control, a query on a coordinator that is cut off from the workers, got `58000`. It held before the last fixes |

## Again, on the last code

A few fixes followed c9a4d46e, which the tables above call final: of seals, the gate, restores in one transaction, the planner's memory, and `berth upgrade`. Another checker then ran these on 085e6684, once each. **All held.**

| Run | Seed | Counts |
|---|---|---|
| Dashboards: one fault at a time | 9101 | 6,933 requests, 28 faults |
| Storms; with zones | 9102; 9103 | 6,092, 72; 3,186, 59 |
| An upgrade and its rollback | 9104 | 5,542, 34 |
| Limits | 9105 | 5,474, 13 |
| labels | 9108 | 1,755, 18 |
| keys | 9110 | 14,085, 15 |
| overload | 9106 | 2,490 pages, 1,768 tiles refused |
| proofs | 9107 | 6,580 comparisons |
| Old labels through random restores | 9109 | 126 histories |
| subqueries | 9111 | 13,901 statements |
| freeing | | 12 cases. Six more, of proofs, ended before their faults and show nothing |

Six errors had no fault beside them. Each was a client's first statement on a connection whose coordinator had restarted since.

## What this check would miss

- Only the runs of the section above are of the very last code.
- Each run took four minutes at most, on three to six workers of one machine. No fault lasted much over half a minute.
- Dashboards allows any `58000` while several nodes fail, and other unexplained errors up to one in a thousand requests. Those were read by hand: each was a client's first statement on a connection whose coordinator had stopped since.
- A killed coordinator may lose rows of the history. None was lost, so the limit of about 10 s was not measured.
- Of the archives, those with etcd, the half-upgraded ones and one with fixed addresses were left out. No binary older than 0.2.1 ran.
- Berth reads from no message broker, so none was made to fail.
