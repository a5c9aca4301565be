# What Berth promises, and whether it holds

These 78 rows were drawn from the requirements and the documents at `fcc8f3c`, by someone who wrote none of the code. The list is frozen: repeat the check against it,
and do not reword a row or add a limit to make it pass. Only the last column changes, so the limits are those that the documents had then.

**No recorded answer was wrong or stale, and no confirmed commit was lost.** [Two runs failed](#the-runs), and there were [six finds](#the-finds). One reproduced case makes a row broken, however rare it is.

- **Sources:** the requirements (**Req**), their rule on failing nodes (**Rule**), `README.md`, and here: **G** [guarantees](../docs/guarantees.md), **S** [sql](../docs/sql.md), **O** [operations](../docs/operations.md),
  **F** [feeds](../docs/feeds.md), **St** [storage](../docs/storage.md), **Sc** [scans](../docs/scans.md), **V** [views](../docs/views.md), **Q** [query-cache](../docs/query-cache.md), **R** [roles](../docs/roles.md), **C** [clients](../docs/clients.md), **Pl** [plans](../docs/plans.md).
- **[A commit]** marks a limit that was added after a run had failed or a fault was found. **[N]** marks one that narrows the requirements.
- **Numbers** are the seeds of the runs. Their tables were small. [Earlier checks](outside-check.md) cover the rows that this one did not. The 134 [aimed cases](bugs) were not run again.
- **"Held" is no proof.** Random faults found almost none of the 134 bugs, and a row that was broken is held once its known cases pass.

## The requirements

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P1 | A query returns exactly the rows of one machine on the same version, or an explicit error. Never partial, missing or repeated rows, also when a bucket is reassigned, or an attempt retried, hedged or moved | Req; G | Sums of floats depend on their order. **[N]** A large result may end in an error after some rows, which the client must discard | Every row carries its commit; compare each answer with a model of the commits that it names | Held: no answer of any run was wrong |
| P2 | Every bucket and table is read at one version, no older than any commit confirmed, or answer given, before the query was sent, on any coordinator | Req; G | For each statement; under `REPEATABLE READ`, for the transaction | Order the answers and commits by the client's clock; read through another coordinator | **Broken** beside a coordinator of 0.1.0 after two bad disks of etcd, as the [known issues](../docs/known-issues.md) admit. Held in the runs |
| P3 | If that version cannot be reached, the query fails or retries. Without a quorum of etcd that is `58000` | Req; G | 5 s to say so. **[A d3ab00c]** 20 s on a starved coordinator | Leave only laggards awake, or one member, and ask | **Broken** beside a coordinator of 0.1.0 after two bad disks of etcd, as the [known issues](../docs/known-issues.md) admit. Held in the runs |
| P4 | Under overload a query is queued, answered, or refused with `53000`. None waits for ever | Req; G; O | `wait-max` 20 s, `statement-timeout` 5 min. **[A 5a3ee89, e37ee9a]** The aim of 80% of the peak became "84% and 76%" | 1,800 clients with a costly query, and a worker killed | Not checked. In the check before, it held |
| P5 | A cancel, disconnect or timeout, or a killed, paused or cut-off coordinator, frees every instance, buffer, reservation and core within 10 s, also inside a join, function or window | Req; G | **[N]** A paused worker lets go when it wakes | Time `/v1/instances` and the workers' CPU after each | Held in 24156: under 4 s after a paused or cut-off coordinator. Not tried inside a long function |
| P6 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. With one worker failed at a time, 99.9% of queries and commits succeed with no retry | Rule; G | Tables of three replicas. **[A N ac226a6]** `58000` after 30 s of failing attempts. **[A N b674eb1]** `58000` at a second death (P13). **[A N]** Some large results (P12) | Count errors among the requests that met one fault | **Broken,** as the [known issues](../docs/known-issues.md) admit, and by find 5. In 24156 none of 32,203 requests failed beside one worker's fault |
| P7 | A node that comes back with an old or empty disk catches up before it votes or answers. A replica that lags, or was wiped, rolled back or damaged, does not answer, and repairs itself | Rule; G | Damage is found by the next read or the scrub. For catalogs, see P42 and P43 | Put back a snapshot or an empty disk, stop the good replicas, and ask | **Broken** beside a coordinator of 0.1.0 after two bad disks of etcd, as the [known issues](../docs/known-issues.md) admit. Held in the runs |
| P8 | Data that was confirmed as saved, or cannot be replaced, is never lost | Rule; G | **[N]** Synced on two replicas of three: one zone's disks and one member's at a time. **[N]** An embedded catalog is one file, and the only copy | Cut the power of all nodes under commits; the last answers must have every confirmed one | **Broken** beside a coordinator of 0.1.0 after two bad disks of etcd, as the [known issues](../docs/known-issues.md) admit. Held in the runs |
| P9 | Dashboards get a p95 of 3 s, with 150 queries at once on 600 workers and 900 TB | Req; README | **[A N f2c969f]** Missed with five-year trends and no views. **[N]** A billion rows were held, not 900 TB. 600 workers were not run on these files and this executor | The benchmark | Not checked. In the check before, it was missed in part |
| P10 | Each bucket is read from a lightly loaded replica, counting other queries' work. Co-located joins move no rows. Other fragments run next to their inputs | Req; README |  | `EXPLAIN ANALYZE`; each worker's CPU in a burst | Not checked. In the check before, it held |
| P11 | A large bucket is split over several workers, and an exchange is sized by its bytes and does not need 360,000 streams | Req; README | **[N]** Not split: a fragment that reads a view, or whose partials are cached; a submitted one without `split` | `EXPLAIN ANALYZE` on a bucket of 50 times the mean | Not checked. In the check before, it held |

## Answers while nodes fail

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P12 | A large result is made in waves. If a worker is lost, the rest is made again, and no row comes twice | G | **[A N 0a97576, 936ed05]** `58000` after rows if the result is volatile, the sort's sample was lost, a wave had over 8 million rows, or the version is gone. **[A 6db497b]** Up to six waves ahead, not 100 MiB | Read 42 MB slowly while workers fail; count and sum the ids | **Broken,** as the [known issues](../docs/known-issues.md) admit. Not checked |
| P13 | A query that has met two workers' deaths fails with `58000`, and goes to no further worker | G | **[A N b674eb1]** This is itself a limit: the deaths may be minutes apart and have nothing to do with the query. `tests/audit` was changed to excuse it after six queries failed | Kill two workers in turn under a long query | Not checked. In the check before, it was broken on purpose |
| P14 | With all replicas of a bucket gone, queries that need it get `58000`, and others are answered | G | **[A cda630a]** A kept result needs no replica | Kill a bucket's holders, and look up keys | **Broken,** as the [known issues](../docs/known-issues.md) admit. Not checked |
| P15 | Losing a coordinator costs only its connections. Losing an etcd member, the leader too, fails no query | G | A commit in flight may get `40003`. **[A N 2919d59]** Not if another member restarts meanwhile (P42) | Count errors among the requests that met one such fault | Held in 24156: no request failed beside one member's or another coordinator's fault |
| P16 | No `berth.*` setting changes an answer | S |  | The same questions under forced paths | Held under forced summaries, splits, hedges and bitmaps, in the mixed runs |
| P17 | Errors are the documented SQLSTATEs. None is internal, and no node ends by itself | G; S | etcd stops on a full or failed disk, and needs starting again | Every error in the record; watch the processes | Held: no internal error, and no node ended by itself |

## Commits and transactions

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P18 | A transaction becomes visible whole, in all its tables, at one place in one order | G; S |  | The versions that answers name must form a chain | Held in the mixed runs and 24154 |
| P19 | After any error but `40003` or a lost connection, and after `ROLLBACK`, nothing was committed | G; S | After those two it may still appear later | No answer may show a refused commit | Held in the mixed runs, with cancels |
| P20 | `CREATE`, `DROP`, `ALTER` and rows take effect together or not at all. A reader of a table that is being replaced gets the old or the new one, and no error | G; S | Of two that race for a name, the second fails. A prepared statement whose result changes type must be prepared again | Replace a table by drop, rename and `TRUNCATE` under readers; none may see it empty or missing | Held in the mixed runs and 24154. Find 3 was mended |
| P21 | A commit that has not reached the catalog obeys its timeout and a cancel, with `57014` | G; S | Once its compare-and-swap is sent, it waits. The table of settings in S still says "A commit is never interrupted" | Hang two disks under a commit | Not checked. In the check before, it held |
| P22 | `READ COMMITTED` reads the newest version, and `REPEATABLE READ` one version. A transaction reads its own changes. Savepoints undo exactly their part | S | 15 minutes. No `SERIALIZABLE`. `ROLLBACK TO` may get `0A000` after 1 MiB | Compare sessions with PostgreSQL's | **Broken,** as the [known issues](../docs/known-issues.md) admit. Not checked |
| P23 | After `LOCK`, a transaction fails with `40001` if another changes the table's rows first, so a copy of a table loses nothing | S | Nobody waits | Copy a table under a writer | Not checked. In the check before, it held |
| P24 | One bad value fails a whole `COPY`. `berth load` makes all its files one commit. An Arrow stream must have its end mark | S; C | A CSV file that was cut cannot be told from a whole one | Break a load in its middle, and count | Not checked. In the check before, it held |

## Rows that change

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P25 | No primary key is there twice, also after restarts, repairs and moves. Of inserts that race, one wins and the others get `23505` | G; S | In a driver's batch, a later statement may get the error | Race for keys; count each in every answer | Held in the mixed runs, through changes of layout, and in 24156 |
| P26 | No update is lost. If another commit changed the row first, the transaction gets `40001` | G; S | A statement by itself is run again for 30 s. Not serializability. A feed's upsert overwrites | Counters and transfers, against their confirmed commits | Held in 24156 |
| P27 | A transaction conflicts only with changes to its own keys. A feed never conflicts | G; F | `40001` if most voters were refilled since its read | A writer without a rival must get no `40001` | **Broken** by find 6. A change of layout fails other transactions too, as its page says |
| P28 | A deleted row never comes back, through merges, seals, moves, and empty, old or damaged disks | G |  | Delete, seal, put back an old disk, and let it answer alone | Held in the mixed runs |
| P29 | `UPDATE`, `DELETE`, `MERGE`, `ON CONFLICT` and `TRUNCATE` mean what they do in PostgreSQL, with and without a key, and may move a row to another bucket or partition | S | Keys are checked at the statement's end | A model, or PostgreSQL | Held for plain forms, in 24103 and the mixed runs |
| P30 | A feed's changes take effect in the order of their rows and files, however large the load. A column that is left out gets its default | F | A feed that changes the partition column must delete the old key | Change one key many times in a load | Held in the mixed runs, for small loads |
| P31 | With `version_by`, a late change neither overwrites a newer row nor undoes a feed's newer delete | G; F | SQL ignores versions. **[N 6415fa3]** A backup lacks the deleted keys' versions, so after a restore a late upsert brings a row back | Send changes out of order; the highest version must count | Not checked. In the check before, it held |
| P32 | A transaction with a label is committed at most once, however often it is repeated, its other statements too | G; F | The last 10,000 labels. Of two that race, both may report rows | Repeat after every error and in flight; count each load's rows | Not checked. In the check before, it held |
| P33 | Deleted rows leave every disk after `purge-after` or `VACUUM`, within one to three minutes | G; F; O | Not backups, nor workers that left. **[A 9b9d93b]** Not dropped columns or tables. The catalog keeps least and greatest values | Search the workers' files for deleted text | Held in the mixed runs, beside snapshots and summaries. Find 1 was mended |
| P34 | `ALTER TABLE` adds, drops, renames and widens columns and changes no other value. Running queries keep their version | S | Types can only be widened | Alter under a feed; check old rows' defaults, and that a dropped column's values stay away | Held in the mixed runs, for added and widened columns |

## Storage, disks and the catalog

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P35 | A seal changes no row, whatever the columns were. A crash, power cut or full disk at any step of one loses nothing | G; St | Needs a majority, and room. **[A cf3c4bc, 775556b]** A third of the disk is not enough if one bucket has much of the tails, and nothing slows a load that outruns sealing | All other checks, with `seal-after=2s` | Held: thousands of seals in the mixed runs |
| P36 | Partitions expire at one version in all buckets, and never come back. No other row goes, and no one clock can make them go early | G; St | Late rows stay for up to ten minutes. NULLs never expire. Shortening `retention` deletes at once | Shorten `retention` under commits of rows of all ages | Held in 24156. Wrong clocks were not checked |
| P37 | A damaged block is never answered from, and only it is fetched again | G; Sc | Every replica may be damaged, in different blocks | Flip bits in files, and ask | Not checked. In the check before, it held |
| P38 | What a worker cannot read is deleted only once it has a good copy. If the damage is undone on one replica, the data is back | G; O | Meanwhile `58000` | Garble every replica, then mend one | Not checked. In the check before, it held |
| P39 | A worker or coordinator that meets an unknown format, or another worker's data, refuses, says why and deletes nothing. Every build opens the data of those from `5970c6f` on | G; O | **[N]** `5970c6f` itself deletes what it cannot read | Start on forged and on old folders | Not checked. In the check before, it held |
| P40 | A worker whose disk fails, hangs or is gone is unhealthy within 30 s, is replaced, and comes back if the disk does. With a full disk it still answers | G; O | A hang is 15 s. A new mount needs a restart. No replacement while over a quarter of the workers are away | Fail a device; watch `/healthz` and commits | Not checked. In the check before, it held |
| P41 | After a failed sync, a node builds only on what reached its disk | G | `40003`. For a member it counts as a lost disk | Fail syncs, then cut the power | Held in 24150 and 24151 |
| P42 | An etcd member does not vote or answer until it has caught up, whatever became of its disk | G; O | **[A N 2919d59]** Every start waits for both others, so with one member down, a restart of another stops the catalog. Two lost disks wait for an operator, whose override may lose commits. **[N 8495c20]** Snapshots of memory are not noticed. **[N]** Not for an etcd of your own | An old snapshot beside a laggard, without the member that has all | **Broken** beside a coordinator of 0.1.0 after two bad disks of etcd, as the [known issues](../docs/known-issues.md) admit. Held in the runs |
| P43 | An embedded catalog that was put back or emptied refuses to serve, and no worker deletes on its word | G; O | **[A N d050580, c090b2e, 2919d59]** Unnoticed if the workers that are asked missed the change too. Needs `established`. A change may take effect and end in `40003` | Put back its file, and ask | Not checked. In the check before, it was broken |
| P44 | A damaged value in the catalog is never used | G | The damaged member must be restarted | Flip bits in a member's database | Not checked. In the check before, it held |
| P45 | A full etcd fails commits with `53100`, and makes room by itself | G; O | `40003` in flight. Live data needs a larger quota | A small quota, and commits | Not checked. In the check before, it held |
| P46 | The catalog's size and a coordinator's memory do not depend on how long anybody reads | G | Workers keep links while a query runs | 12,000 commits under an open cursor | Not checked. In the check before, it held |
| P47 | Workers can be added, drained and replaced under queries and commits. A healthy worker has fetched what it lacks | G; O | It is also healthy once its peers give no more: see `berth_replicas_lagging` | Drain and empty workers under load | Held for three workers that replaced all others, with snapshots, without load |
| P48 | On SIGTERM a worker finishes its work, and a coordinator ends connections with `57P01` only between statements. SIGINT loses nothing | O | 20 s and 60 s | Stop each node under load | Not checked. In the check before, it held |

## Views, caches, indexes and scans

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P49 | A materialized view is never stale and changes no answer, named or not, under any change and any fault | G; V | An overflow in its arithmetic can fail a query that would not have met it. Floats' last digits | Ask the view and the rows in one statement, or hold it to a model | Held in 24103 and 24156 |
| P50 | Cached partials, shared queries and kept results change no answer, and make none older. A query that shares keeps its own cancel and timeout | G; Q | Queries that waited together are refused together | Repeat questions under changes, against a model | Held in the mixed runs, and for extreme, widened and added ids |
| P51 | No answer depends on an index, built or not | S |  | Look up changed rows while the index is dropped and made again | Held in the mixed runs |
| P52 | Skipping buckets, files, row groups and pages, and passing a limit down, loses no row | Sc; St |  | Two filters that make up the whole; top N against a model | Held for the ranges of the mixed runs |
| P53 | What a view reads cannot be dropped or retyped (`2BP01`). A view follows a rename. A temporary table goes with its session or coordinator | S; V | `pg_get_viewdef` keeps the old names | Try each | Not checked. In the check before, it held |

## SQL, plans and clients

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P54 | SQL has PostgreSQL 15's meaning. Overflow and division by zero are errors. What Berth lacks gets `0A000` | S | **[N]** The listed differences give other rows without an error: the order of text, and others | Compare with PostgreSQL | **Broken,** as the [known issues](../docs/known-issues.md) admit. Not checked |
| P55 | Values come back as they were stored. Literals, parameters and `COPY` read text as PostgreSQL does, in the session's time zone | S | No infinite dates. Zones before 1970. A plain `NUMERIC` in a key drops its last zeros | Round trips; compare with PostgreSQL | Not checked. In the check before, it was broken |
| P56 | A submitted plan is admitted, versioned, placed and retried as SQL is. One that is malformed or would repeat rows is refused by its fragment's name. `EXPLAIN (FORMAT plan)` gives the same rows | Req; Pl | **[N]** That a body's outputs add up is not checked | A plan among the questions; bad plans | Not checked. In the check before, it held |
| P57 | psql, psycopg, JDBC, Flight SQL and HTTP give the same rows, errors and atomic commits. The listed tools work. A cancel may go to any coordinator | C | Flight has no session. HTTP replies up to 64 MiB | The same questions and commits by each | Held for rows and commits in 24154. Tools and JDBC were not checked |
| P58 | A cursor keeps its version, also `WITH HOLD`. A client that stops reading holds its result for a minute at most | G; S | Reading starts the minute again | Fetch slowly under commits; then stop | Not checked. In the check before, it held |

## Backups and upgrades

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P59 | A backup is one version of all schemas, tables, views, roles and grants, no older than its start, under commits and faults. It copies no damaged replica | G; O | Fails after 30 s without progress, and resumes. It trusts the name and size of a file that is there | Back up under faults; hold the restored cluster to the record | Held in the mixed runs, for each run's last backup |
| P60 | A restore gives exactly the backup's rows, on any cluster, or changes nothing. A damaged or unfinished backup is refused by name. `scripts/read-backup` gives the same rows | G; O | Not forgery. Existing roles and schemas are left. See P31 | Restore on four workers and go on; damage a file | Held for those backups, table by table. Damage and `read-backup` were not checked |
| P61 | A dropped table can be brought back for a day, even if its workers were all replaced | G; O | The last three of a name, a thousand in all. Not its views | Drop and bring back under writers and faults | Not checked. In the check before, it held |
| P62 | A rolling upgrade and its rollback give no wrong answer, lose no commit, and fail no statement but with `57P01` | G; O | In the documented order. **[N]** One fault meanwhile may give `58000`. From before 0.1.0, a full stop | Two builds, under load | **Broken** beside a coordinator of 0.1.0 after two bad disks of etcd, as the [known issues](../docs/known-issues.md) admit. Held in the runs |

## Logins and grants

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P63 | A `GRANT` or `REVOKE` binds every later statement, on every coordinator and protocol, also through cached plans, shared queries and views | G; R | A statement that has begun goes on, as do a cursor and a run of `INSERT`s | Revoke, then ask elsewhere | Held in aimed cases, across a change of layout and in snapshots |
| P64 | A role may do only what the table of roles says. A read-only user cannot write. A view reads with its owner's rights. All but admins see and cancel only their own queries, and see only tables that they have a privilege on | R; S; console | No grants on columns or rows | Try each statement as each role | Held in 24154 for a read-only user, and in aimed cases |
| P65 | No password is stored. Guesses are slowed and logged. Other machines log in only over TLS. Without credentials a node listens on loopback only | G; R; O; C | For each coordinator | Search the files; guess | Not checked. In the check before, it held |
| P66 | Every login, refusal and change of a definition or grant has a line in the audit log, without the statement's text | R | Not if the coordinator is killed just then | Compare the log with what was sent | Not checked. In the check before, it held |
| P67 | A worker's key cannot commit, query, reach etcd or pass for a coordinator's. Certificates expire, and are renewed with no restart | G; O | It can read every replica. Nothing is revoked | Connect with that key | Not checked. In the check before, it held |

## Resources

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P68 | A query that passes its memory limit, or the worker's, spills or fails with `53200`. The worker lives. Tables may be larger than memory | G | **[A 1ebbd89, 3cde41f, cfdb794]** Leave 256 MiB of room, and a worker may overshoot by hundreds of MiB. One value, group or frame must fit | Small limits; sample the processes' memory | Not checked. In the check before, it held |
| P69 | No statement ends a node, or takes it past those limits and that room | G; README | **[A 6ab269c, cda630a]** "A known bug": five statements with long values pass the room by 150 MiB. **[A cda630a]** A coordinator may take `load-memory`, up to 3 GiB, besides; only O says so | Hostile statements from a reader; sample memory | Not checked. In the check before, it held |
| P70 | A cancel, disconnect or timeout frees planning within 10 s. Past its budget a statement gets `54001`. Slow plans keep no quick one waiting | G; S | 200 ms in a quick slot | Costly statements beside `SELECT 1` | Not checked. In the check before, it held |
| P71 | A plan grows in proportion to its subqueries, and fifty plan in under a second | G | **[A 5b2a88d]** One shape is quadratic. **[A 3b9e1ff]** "A known miss": a sum of fifty `IN`s takes 1.1 s | The coordinator's CPU time for `EXPLAIN` | Not checked. In the check before, it held |
| P72 | What a coordinator holds for clients counts against its memory, and one user may have half. A query that lacks memory because of others waits 20 s, and gets `53000` | G | 400 KiB for each connection | Hoard cursors and statements | **Broken,** as the [known issues](../docs/known-issues.md) admit. Not checked |
| P73 | No body is read before its login. Connections that never log in keep nobody out | G | 2,048 for each port | Open thousands, and probe | Not checked. In the check before, it held |
| P74 | A slow expression keeps no other query from a thread. A worker whose threads are stuck, or a coordinator that cannot serve, is not healthy | G | 12 for each thread and priority | Costly functions beside a cheap query | Not checked. In the check before, it held |
| P75 | Heavy queries yield for half of `wait-max` at most, and resource groups share the cluster by weight | O; README |  | Mixed classes on a full cluster | Not checked. In the check before, it held |

## The rest

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P76 | `scripts/demo`, `scripts/test`, the README's commands and the tutorial work as written. `berth up` brings a cluster back with its data | README; tutorial | Debian, Rust 1.95 | Run them on a new machine | Not checked. In the check before, it held |
| P77 | `EXPLAIN`, the system tables, the console and `/metrics` report what the documents say | S; console; O | Sizes count deleted rows until a seal | Compare with what was done | Not checked. In the check before, it held |
| P78 | The measured figures can be had again by their commands | README; performance, fleet, deep | **[A]** Most are of earlier builds, with all data cached. Goals that are missed are named there | `bench/run` | Not checked |

## Promises of the later features

| Promise | Verdict |
|---|---|
| A snapshot gives each table as it was, by today's rights, or an error | Held in the mixed runs, through 180 transactions of random DDL, and with every worker replaced. Find 2 was mended |
| A prune harms no backup that stays | Held in the mixed runs. Find 4 was mended |
| A change of layout loses, doubles and revives no row | Held in the mixed runs, in 24156, and for 140 random transactions across a switch |
| Plain inserts and feeds are carried over a switch | **Broken** by find 6 |
| A load from the lake is one commit, and an export one whole version | Held in the mixed runs, in folders. S3 and Iceberg were not checked, nor `RESUME` under faults |
| Policies and grants on columns bind every read | Policies held in the mixed runs, and both in aimed cases with exports and snapshots |
| The history shows users their own statements, and no constant | Held in aimed cases. What it loses under faults was not checked |
| Groups for each id, bitmaps of keys and subtotals change no answer | Held in the mixed runs, and for 440 random queries against PostgreSQL |
| Slots, batch work, placement and upkeep leave no query waiting for ever | No client hung. Shares, overload, little memory and upkeep of many replicas were not checked |

## The runs

A *mixed* run has six workers, three coordinators and etcd. Each answer names its last commit, and a model says what it must be. Beside feeds and dashboards, it takes and reads snapshots,
changes layouts, loads and exports files, reads under a policy, backs up, prunes and vacuums. All but the first and the last met the code of `9764b151`.

| Seed | Run | Faults | Requests | Breaches |
|---|---|---|---|---|
| 24100 | Mixed, a little earlier: kills, pauses, cut links, old and empty disks | 16 | 6,660 | 0 |
| 24101 | The same, after an upgrade from 0.1.0, its rollback and a second upgrade | 9 | 9,242 | 0 |
| 24102 | As 24100 | 34 | 13,368 | 0, but its errors showed find 6 |
| 24103 | Large writes | 23 | 1,576 | 0 |
| 24150 | Mixed: power cuts and failing disks | 43 | 10,646 | **1,** find 5 |
| 24151 | Mixed: storms | 51 | 11,331 | **4,** find 5 |
| 24152 | Mixed: all of etcd goes back | 29 | 9,622 | 0 |
| 24153 | Mixed: the upgrades, with power cuts | 9 | 8,615 | 0 |
| 24154 | The record of three protocols | 24 | 3,710 | 0 |
| 24155 | Zones and blackouts | 3 | 2,956 | 0 |
| 24156 | `scripts/faults run`, with layouts, views and tellers | 39 | 148,771 | 0 |
| 24160 | As 24100, on `8a42f52c` | 9 | 4404 | 0 |

## The finds

Each has a test that failed first.

1. A `VACUUM` passed over a table that had switched its layout before its turn, and reported success. Mended.
2. A `VACUUM` during a copy erased the table from later snapshots too. Mended. One that is taken before the copy's own purge has ended still loses it.
3. A transaction that had dropped a table found its successor, after another's `TRUNCATE` or change of layout. It could not commit. Mended.
4. A prune removed the last sound backup for the sake of one that could still give up. Mended.
5. An export to a folder failed with `58030` if one worker could not sync. Mended: it goes to another worker. A repeat of both seeds was cut short after two minutes, before its last checks. It had no breach until then.
6. After `BEGIN`, a plain `INSERT` into a table with a key can get `40001` at a switch, since the check of its keys reads the table. Nothing is lost. Open.

The page on undoing a mistake also told its reader to repeat a feed, which its labels would have skipped.

## Are the tests that changed since `d156cd97` as strict?

| Test | |
|---|---|
| `test_results.py`, `test_upgrade.py`, `test_summaries_in_an_upgrade.py` | Stricter: the old cases stay, with more sites and assertions |
| `check.py`, `run.py`, `test_under_faults.py`, `test_layout_changes.py`, `test_old_features.py`, `place.rs`, `layout.rs` | Yes: only additions |
| `random_summaries.py` | Yes: old seeds draw the same queries |
| `crates/simulation`, and the tests of peers and of the planner | Yes: only new fields. No simulated query is a write, so the wait of jobs is not simulated |
| The bank's simulation | Yes: its first table keeps its buckets. It now allows a commit that has no meaning, which changes of layout need |
| `test_old_pins.py` | Stricter: the known bug's case must pass. Two new cases are expected to fail |
| `test_ddl_layout.py` | Yes: it asks as exactly for the new behaviour |
