# What Berth promises, and whether it holds

These 78 rows were drawn from the requirements and the documents at `fcc8f3c`, by someone who wrote none of the code. The list is frozen: repeat the check against it,
and do not reword a row or add a limit to make it pass. Only the last column changes, so the limits are those that the documents had then.

**17 are broken, one of them on purpose, 59 held, one of speed is missed in part, and one was not checked.** At `fcc8f3c`, 63 were broken. One reproduced case makes a row broken, however rare it is.

- **Sources:** the requirements ("brief"), their rule on failing nodes ("user"), `README.md`, and here: **G** [guarantees](../docs/guarantees.md), **S** [sql](../docs/sql.md), **O** [operations](../docs/operations.md),
  **F** [feeds](../docs/feeds.md), **St** [storage](../docs/storage.md), **Sc** [scans](../docs/scans.md), **V** [views](../docs/views.md), **Q** [query-cache](../docs/query-cache.md), **R** [roles](../docs/roles.md), **C** [clients](../docs/clients.md), **Pl** [plans](../docs/plans.md).
- **[A commit]** marks a limit that was added after a run had failed or a fault was found. **[N]** marks one that narrows the requirements.
- **Bug ids** name 134 aimed cases, each of which showed its bug at `fcc8f3c`. "Mended" means that the case now passes, and [`journal/bugs`](bugs) has its entry.
  Newer ones are among the [known issues](../docs/known-issues.md), and most have tests that are expected to fail.
- **The record** is [the runs](outside-check.md#the-eighth-repeat) in which clients wrote down all that they sent and got while nodes failed. They met `a27ddd37`.
  What they left out rests on [those of `14bcc1cd`](outside-check.md#the-seventh-repeat), and on earlier ones. Later, only [the promises under faults](outside-check.md#the-ninth-repeat) were checked again. The record's tables were small, and its SQL plain.
- **132 of the 134 cases passed on `a27ddd37`.** t13 was cut short there, and passed on `14bcc1cd`. The other, t7, expects ten zeros after the point, which PostgreSQL does not show and Berth no longer does.
  A row also counts as broken if the known issues admit it.
- **"Held" is no proof.** Random faults found almost none of the 134 bugs, and a row that was broken is held once its known cases pass.

## The requirements

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P1 | A query returns exactly the rows of one machine on the same version, or an explicit error. Never partial, missing or repeated rows, also when a bucket is reassigned, or an attempt retried, hedged or moved | brief; G | Sums of floats depend on their order. **[N]** A large result may end in an error after some rows, which the client must discard | Every row carries its commit; compare each answer with a model of the commits that it names | Held. Mended: n1, n2, n9, p5, s1, s7, v1, v7, v8, x1 to x7, x9 to x13. No answer in the record was wrong. For answers that are not PostgreSQL's, see P54. Also mended: [a transaction's own rows that went astray](bugs/own_rows_of_a_table_that_the_base_lacks.md) |
| P2 | Every bucket and table is read at one version, no older than any commit confirmed, or answer given, before the query was sent, on any coordinator | brief; G | For each statement; under `REPEATABLE READ`, for the transaction | Order the answers and commits by the client's clock; read through another coordinator | **Broken:** [a catalog that goes back before `FINISH UPGRADE`](../docs/known-issues.md). Mended: t17, t18, and [a stale read after `--vouch present`](bugs/reads_of_what_an_override_left.md). No stale answer in the record, with etcd or an embedded catalog. On `14bcc1cd` there were some, from [the last second before two bad disks](bugs/the_last_second_before_two_bad_disks.md) |
| P3 | If that version cannot be reached, the query fails or retries. Without a quorum of etcd that is `58000` | brief; G | 5 s to say so. **[A d3ab00c]** 20 s on a starved coordinator | Leave only laggards awake, or one member, and ask | **Broken:** [a catalog that goes back before `FINISH UPGRADE`](../docs/known-issues.md). Mended: p3, c15. With only workers' old disks and laggards awake, nothing older was read |
| P4 | Under overload a query is queued, answered, or refused with `53000`. None waits for ever | brief; G; O | `wait-max` 20 s, `statement-timeout` 5 min. **[A 5a3ee89, e37ee9a]** The aim of 80% of the peak became "84% and 76%" | 1,800 clients with a costly query, and a worker killed | Held. Mended: r3, r6, r14. Of 1,800 clients beside a killed worker, each got its answer or `53000` within 30 s |
| P5 | A cancel, disconnect or timeout, or a killed, paused or cut-off coordinator, frees every instance, buffer, reservation and core within 10 s, also inside a join, function or window | brief; G | **[N]** A paused worker lets go when it wakes | Time `/v1/instances` and the workers' CPU after each | Held. Mended: r3, r7, r12, r16, c14. Ordinary queries were freed 0.1 s after a disconnect, by three protocols, and 4.4 s at most after a lost coordinator. A cancel between coordinators that are cut apart, and a disconnect from a large `COPY` that waits for a quorum, have fixes and tests, and were not tried from outside |
| P6 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. With one worker failed at a time, 99.9% of queries and commits succeed with no retry | user; G | Tables of three replicas. **[A N ac226a6]** `58000` after 30 s of failing attempts. **[A N b674eb1]** `58000` at a second death (P13). **[A N]** Some large results (P12) | Count errors among the requests that met one fault | **Broken:** [some large results and large changes, long runs of faults under one query, one worker down of two zones, and a keeper that stays down after a power cut](../docs/known-issues.md). Mended: p1, p2, p4, x8, c4, c9, t8, t16, v6, and [a slow `VACUUM`](bugs/vacuum_waits_for_workers_that_are_back.md). No query of the record was given up at a zone's death. Also mended: [a lost handshake](bugs/connection_lost_in_its_handshake.md) and [restarts in turn](bugs/restarts_in_turn_fail_a_long_result.md). So is [a large `MERGE`](bugs/one_kill_fails_a_large_merge.md) |
| P7 | A node that comes back with an old or empty disk catches up before it votes or answers. A replica that lags, or was wiped, rolled back or damaged, does not answer, and repairs itself | user; G | Damage is found by the next read or the scrub. For catalogs, see P42 and P43 | Put back a snapshot or an empty disk, stop the good replicas, and ask | **Broken:** [a catalog that goes back before `FINISH UPGRADE`](../docs/known-issues.md). Mended: c6, s2, s8, s10, t12. No stale answer came from an old, empty or damaged disk in the record. Also mended: [the repair of an open load](bugs/open_load_is_never_repaired.md) and [staged rows that rot](bugs/commit_of_rotted_staged_rows.md) |
| P8 | Data that was confirmed as saved, or cannot be replaced, is never lost | user; G | **[N]** Synced on two replicas of three: one zone's disks and one member's at a time. **[N]** An embedded catalog is one file, and the only copy | Cut the power of all nodes under commits; the last answers must have every confirmed one | **Broken:** [a catalog that goes back before `FINISH UPGRADE`](../docs/known-issues.md). Mended: c5, c7, t1, t3, t12, t17, s2, s8, s9, a1, d2. No confirmed commit was lost in the record, through power cuts, new disks under a paused coordinator, uneven zones and `--vouch present`. On `14bcc1cd` two were, by [the last second before two bad disks](bugs/the_last_second_before_two_bad_disks.md) |
| P9 | Dashboards get a p95 of 3 s, with 150 queries at once on 600 workers and 900 TB | brief; README | **[A N f2c969f]** Missed with five-year trends and no views. **[N]** A billion rows were held, not 900 TB. 600 workers were not run on these files and this executor | The benchmark | **Missed in part,** as the documents admit. This check did not measure it |
| P10 | Each bucket is read from a lightly loaded replica, counting other queries' work. Co-located joins move no rows. Other fragments run next to their inputs | brief; README |  | `EXPLAIN ANALYZE`; each worker's CPU in a burst | Held on six workers. A burst of lookups cost each the same CPU, one popular bucket was spread evenly over its three replicas, a co-located join had no streams, and later fragments ran on their inputs' workers |
| P11 | A large bucket is split over several workers, and an exchange is sized by its bytes and does not need 360,000 streams | brief; README | **[N]** Not split: a fragment that reads a view, or whose partials are cached; a submitted one without `split` | `EXPLAIN ANALYZE` on a bucket of 50 times the mean | Held on six workers. A bucket of 50 times the mean was split in 4 of 5 queries, and earlier in 24 of 25. An exchange had 0 and 36 streams as its rows grew |

## Answers while nodes fail

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P12 | A large result is made in waves. If a worker is lost, the rest is made again, and no row comes twice | G | **[A N 0a97576, 936ed05]** `58000` after rows if the result is volatile, the sort's sample was lost, a wave had over 8 million rows, or the version is gone. **[A 6db497b]** Up to six waves ahead, not 100 MiB | Read 42 MB slowly while workers fail; count and sum the ids | **Broken:** [some large results](../docs/known-issues.md). Mended: p2, x8. A plain result of 42 MB was exact through kills and pauses. Also mended: [a large `ROLLUP`](bugs/one_kill_fails_a_large_rollup.md) |
| P13 | A query that has met two workers' deaths fails with `58000`, and goes to no further worker | G | **[A N b674eb1]** This is itself a limit: the deaths may be minutes apart and have nothing to do with the query. `tests/audit` was changed to excuse it after six queries failed | Kill two workers in turn under a long query | **Broken on purpose,** since it broke P6. Two deaths in turn no longer end a query. Four do, or one in a second zone while the first worker is still away |
| P14 | With all replicas of a bucket gone, queries that need it get `58000`, and others are answered | G | **[A cda630a]** A kept result needs no replica | Kill a bucket's holders, and look up keys | **Broken:** [with etcd, where those replicas were most of the keepers](../docs/known-issues.md). Before there were keepers, with a bucket's holders killed, paused or cut off, 20 of 40 lookups got `58000` within 7.7 s, and the others their rows |
| P15 | Losing a coordinator costs only its connections. Losing an etcd member, the leader too, fails no query | G | A commit in flight may get `40003`. **[A N 2919d59]** Not if another member restarts meanwhile (P42) | Count errors among the requests that met one such fault | Held. Mended: c2, p3, and [`58000` while etcd's leader lost some packets](bugs/etcd_leader_loses_packets.md), or [all its large ones](bugs/etcd_leader_commits_nothing.md). But for [undecided timeouts](outside-check.md#the-eighth-repeat), no request of the record failed under one member's or another coordinator's fault. A member may now restart beside another's bad link |
| P16 | No `berth.*` setting changes an answer | S |  | The same questions under forced paths | Held. Mended: v5, v9. Five sets of forced paths changed no answer in the record |
| P17 | Errors are the documented SQLSTATEs. None is internal, and no node ends by itself | G; S | etcd stops on a full or failed disk, and needs starting again | Every error in the record; watch the processes | Held. Mended: c12, r1, r2, v3, and `58000` on full disks. No error of the record was internal or, but for [undecided timeouts](outside-check.md#the-eighth-repeat), undocumented, and no node ended by itself. Also mended: [`58000` for a first temporary table](bugs/second_run_loses_the_temporary_schema.md) |

## Commits and transactions

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P18 | A transaction becomes visible whole, in all its tables, at one place in one order | G; S |  | The versions that answers name must form a chain | Held. Mended: t6. It held in the record, by four protocols. Also mended: [a commit that left out a table](bugs/commit_leaves_out_a_table.md). After two bad disks of etcd, see P8 |
| P19 | After any error but `40003` or a lost connection, and after `ROLLBACK`, nothing was committed | G; S | After those two it may still appear later | No answer may show a refused commit | Held. Mended: t6, c12, n5. No refused commit appeared in the record |
| P20 | `CREATE`, `DROP`, `ALTER` and rows take effect together or not at all. A reader of a table that is being replaced gets the old or the new one, and no error | G; S | Of two that race for a name, the second fails. A prepared statement whose result changes type must be prepared again | Replace a table by drop, rename and `TRUNCATE` under readers; none may see it empty or missing | Held. Mended: d7, s7, t1, t14. In the record no reader saw a table empty or missing while it was replaced |
| P21 | A commit that has not reached the catalog obeys its timeout and a cancel, with `57014` | G; S | Once its compare-and-swap is sent, it waits. The table of settings in S still says "A commit is never interrupted" | Hang two disks under a commit | Held. With two disks hung: `57014` after the timeout of 5 s, and at a cancel |
| P22 | `READ COMMITTED` reads the newest version, and `REPEATABLE READ` one version. A transaction reads its own changes. Savepoints undo exactly their part | S | 15 minutes. No `SERIALIZABLE`. `ROLLBACK TO` may get `0A000` after 1 MiB | Compare sessions with PostgreSQL's | **Broken:** [after 1 MiB, an error can end a transaction in spite of its savepoint](../docs/known-issues.md). Mended: s1, t2, t5, n4. Long snapshots, own changes and savepoints held in the record |
| P23 | After `LOCK`, a transaction fails with `40001` if another changes the table's rows first, so a copy of a table loses nothing | S | Nobody waits | Copy a table under a writer | Held. Mended: t1. Copies, swaps and `TRUNCATE`s raced with writers under faults, and lost nothing. During an upgrade, see P62 |
| P24 | One bad value fails a whole `COPY`. `berth load` makes all its files one commit. An Arrow stream must have its end mark | S; C | A CSV file that was cut cannot be told from a whole one | Break a load in its middle, and count | Held. Mended: t6, t7, n3, n7. |

## Rows that change

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P25 | No primary key is there twice, also after restarts, repairs and moves. Of inserts that race, one wins and the others get `23505` | G; S | In a driver's batch, a later statement may get the error | Race for keys; count each in every answer | Held. No key came twice in the record, where inserts raced throughout |
| P26 | No update is lost. If another commit changed the row first, the transaction gets `40001` | G; S | A statement by itself is run again for 30 s. Not serializability. A feed's upsert overwrites | Counters and transfers, against their confirmed commits | Held. Mended: t1, t2, t4, t15, s12. Counters and transfers lost nothing in the record |
| P27 | A transaction conflicts only with changes to its own keys. A feed never conflicts | G; F | `40001` if most voters were refilled since its read | A writer without a rival must get no `40001` | Held. Mended: t8, and an open `UPDATE` whose workers all restart. One `40001` without a rival came in a storm before that fix, and none in the storm after it |
| P28 | A deleted row never comes back, through merges, seals, moves, and empty, old or damaged disks | G |  | Delete, seal, put back an old disk, and let it answer alone | Held. Mended: s1, t10. None came back in the record, nor in the restored clusters |
| P29 | `UPDATE`, `DELETE`, `MERGE`, `ON CONFLICT` and `TRUNCATE` mean what they do in PostgreSQL, with and without a key, and may move a row to another bucket or partition | S | Keys are checked at the statement's end | A model, or PostgreSQL | Held. Mended: d1, d3, d17, t4, t15, v1, v8. Plain forms, and moves between partitions, held in the record. Also mended: [a `CHAR` key beside a parameter](bugs/char_misses_a_bound_varchar.md). So are [the row that `DO NOTHING` keeps](bugs/do_nothing_keeps_the_wrong_row.md) and [the order of `RETURNING`](bugs/upsert_returns_rows_in_another_order.md). For the decimals of `CREATE TABLE AS`, see P54 |
| P30 | A feed's changes take effect in the order of their rows and files, however large the load. A column that is left out gets its default | F | A feed that changes the partition column must delete the old key | Change one key many times in a load | Held. Mended: s14. Feeds held in the record. Also mended: [deletes in parts](bugs/deletes_in_parts_take_other_rows.md) |
| P31 | With `version_by`, a late change neither overwrites a newer row nor undoes a feed's newer delete | G; F | SQL ignores versions. **[N 6415fa3]** A backup lacks the deleted keys' versions, so after a restore a late upsert brings a row back | Send changes out of order; the highest version must count | Held. Mended: t10, s14. It held in the record, and in both clusters that were restored from it |
| P32 | A transaction with a label is committed at most once, however often it is repeated, its other statements too | G; F | The last 10,000 labels. Of two that race, both may report rows | Repeat after every error and in flight; count each load's rows | Held. Mended: t11, a8, a10. It held in the record, and in both clusters that were restored from it |
| P33 | Deleted rows leave every disk after `purge-after` or `VACUUM`, within one to three minutes | G; F; O | Not backups, nor workers that left. **[A 9b9d93b]** Not dropped columns or tables. The catalog keeps least and greatest values | Search the workers' files for deleted text | Held. Mended: s4, c2, s11. In the record, no text that was deleted before a `VACUUM` was on a disk at the end. A row that is larger than its workers' memory has a later fix and a test, and was not tried from outside. Also mended: [a `DROP` after `VACUUM`](bugs/vacuumed_rows_stay_after_a_drop.md) and [`VACUUM` without a name](bugs/bare_vacuum_skips_emptied_tables.md). So is [a `TRUNCATE` before the purge](bugs/deleted_then_truncated_rows_stay.md) |
| P34 | `ALTER TABLE` adds, drops, renames and widens columns and changes no other value. Running queries keep their version | S | Types can only be widened | Alter under a feed; check old rows' defaults, and that a dropped column's values stay away | Held. Mended: r5, s1, p5, s7, t1. It held in the record, under a feed. Also mended: [a `VARCHAR` that became a `CHAR`](bugs/varchar_becomes_a_char_with_its_spaces.md) |

## Storage, disks and the catalog

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P35 | A seal changes no row, whatever the columns were. A crash, power cut or full disk at any step of one loses nothing | G; St | Needs a majority, and room. **[A cf3c4bc, 775556b]** A third of the disk is not enough if one bucket has much of the tails, and nothing slows a load that outruns sealing | All other checks, with `seal-after=2s` | Held. Mended: r11, s1, s3, s6, p5. No seal changed a row in the record |
| P36 | Partitions expire at one version in all buckets, and never come back. No other row goes, and no one clock can make them go early | G; St | Late rows stay for up to ten minutes. NULLs never expire. Shortening `retention` deletes at once | Shorten `retention` under commits of rows of all ages | Held. Mended: s12. It held in the record, with and without a key, and under a view |
| P37 | A damaged block is never answered from, and only it is fetched again | G; Sc | Every replica may be damaged, in different blocks | Flip bits in files, and ask | Held. Mended: s2. Flipped bits gave no wrong answer in the record |
| P38 | What a worker cannot read is deleted only once it has a good copy. If the damage is undone on one replica, the data is back | G; O | Meanwhile `58000` | Garble every replica, then mend one | Held. Mended: s9, t12. In the record every replica was garbled, and then mended |
| P39 | A worker or coordinator that meets an unknown format, or another worker's data, refuses, says why and deletes nothing. Every build opens the data of those from `5970c6f` on | G; O | **[N]** `5970c6f` itself deletes what it cannot read | Start on forged and on old folders | Held. Mended: s9. Unknown formats were not tried. Disks of `fcc8f3c` opened in every upgrade |
| P40 | A worker whose disk fails, hangs or is gone is unhealthy within 30 s, is replaced, and comes back if the disk does. With a full disk it still answers | G; O | A hang is 15 s. A new mount needs a restart. No replacement while over a quarter of the workers are away | Fail a device; watch `/healthz` and commits | Held. Mended: c3, c8, s3, s10. Every kind of statement and upkeep ended well beside a full, a hung and a dead disk, and with all disks full, queries were answered, but for those that had to spill (`53100`) |
| P41 | After a failed sync, a node builds only on what reached its disk | G | `40003`. For a member it counts as a lost disk | Fail syncs, then cut the power | Held. Failed syncs, with and without a power cut, lost nothing in the record |
| P42 | An etcd member does not vote or answer until it has caught up, whatever became of its disk | G; O | **[A N 2919d59]** Every start waits for both others, so with one member down, a restart of another stops the catalog. Two lost disks wait for an operator, whose override may lose commits. **[N 8495c20]** Snapshots of memory are not noticed. **[N]** Not for an etcd of your own | An old snapshot beside a laggard, without the member that has all | **Broken:** [two bad disks before `FINISH UPGRADE`; a table that never reads after an accepted loss with every keeper's log lost](../docs/known-issues.md). Mended: c1, t12, and [a table that stayed unreadable after `--vouch present` without a spare](bugs/spares_on_workers.md). With coordinators that ran on, three overrides under load lost nothing |
| P43 | An embedded catalog that was put back or emptied refuses to serve, and no worker deletes on its word | G; O | **[A N d050580, c090b2e, 2919d59]** Unnoticed if the workers that are asked missed the change too. Needs `established`. A change may take effect and end in `40003` | Put back its file, and ask | **Broken:** [a catalog that goes back before `FINISH UPGRADE`](../docs/known-issues.md). After that it is repaired from the keepers, and loses nothing. Mended: t17. Power cuts of its disk lost nothing in the record |
| P44 | A damaged value in the catalog is never used | G | The damaged member must be restarted | Flip bits in a member's database | Held. Mended: t12. A damaged member gave no wrong answer in the record |
| P45 | A full etcd fails commits with `53100`, and makes room by itself | G; O | `40003` in flight. Live data needs a larger quota | A small quota, and commits | Held. Filled by history, etcd had room again before any commit failed. Filled by live data, it gave `53100`, and `40003` in flight. No confirmed commit was missing, and no refused one there |
| P46 | The catalog's size and a coordinator's memory do not depend on how long anybody reads | G | Workers keep links while a query runs | 12,000 commits under an open cursor | Held. Through 12,000 commits under an open cursor, etcd stayed at 2 MiB and the coordinators did not grow |
| P47 | Workers can be added, drained and replaced under queries and commits. A healthy worker has fetched what it lacks | G; O | It is also healthy once its peers give no more: see `berth_replicas_lagging` | Drain and empty workers under load | Held. Mended: c2, c3, c6, c7, c8, c10, c11, c13, s11. Joins and drains lost nothing in the record. A drain waits for the queries that began before it. Also mended: [a drain that failed a restore](bugs/drain_fails_a_restore.md). Two timeouts during a join and a drain on `14bcc1cd` [are unexplained](outside-check.md#the-seventh-repeat) |
| P48 | On SIGTERM a worker finishes its work, and a coordinator ends connections with `57P01` only between statements. SIGINT loses nothing | O | 20 s and 60 s | Stop each node under load | Held. Mended: n6, and an open `UPDATE` whose workers all restart. By PostgreSQL's protocol, short statements failed only with `57P01`. Two long trials met [undecided timeouts](outside-check.md#the-eighth-repeat) |

## Views, caches, indexes and scans

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P49 | A materialized view is never stale and changes no answer, named or not, under any change and any fault | G; V | An overflow in its arithmetic can fail a query that would not have met it. Floats' last digits | Ask the view and the rows in one statement, or hold it to a model | **Broken:** [a view of `CHAR`s of mixed lengths lacks their padding](../docs/known-issues.md). Mended: v2, v5, v6, v3, a15. Exact in the record. Also mended: [one that was restored over a plain view](bugs/materialized_view_over_a_view.md) |
| P50 | Cached partials, shared queries and kept results change no answer, and make none older. A query that shares keeps its own cancel and timeout | G; Q | Queries that waited together are refused together | Repeat questions under changes, against a model | Held. Mended: v9. Exact and fresh in the record |
| P51 | No answer depends on an index, built or not | S |  | Look up changed rows while the index is dropped and made again | Held. Lookups in changing rows were exact in the record, also while the index was made again |
| P52 | Skipping buckets, files, row groups and pages, and passing a limit down, loses no row | Sc; St |  | Two filters that make up the whole; top N against a model | Held. Ranges, complementary filters and top N were exact in the record |
| P53 | What a view reads cannot be dropped or retyped (`2BP01`). A view follows a rename. A temporary table goes with its session or coordinator | S; V | `pg_get_viewdef` keeps the old names | Try each | Held. Mended: t3, a11, a12. Also mended: [a change of length under a materialized view](bugs/length_changes_under_a_view.md). So is [a view that was made during a swap](bugs/view_made_during_a_swap.md) |

## SQL, plans and clients

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P54 | SQL has PostgreSQL 15's meaning. Overflow and division by zero are errors. What Berth lacks gets `0A000` | S | **[N]** The listed differences give other rows without an error: the order of text, and others | Compare with PostgreSQL | **Broken:** [a few rare answers, and some valid statements that fail](../docs/known-issues.md). Mended: d1, d2, d4, d6, d10 to d14, d16, t2, t5, v1, v7, v8, x1 to x7, x9 to x14. For x8, see P12. Random queries and transactions did not differ from PostgreSQL on `14bcc1cd` |
| P55 | Values come back as they were stored. Literals, parameters and `COPY` read text as PostgreSQL does, in the session's time zone | S | No infinite dates. Zones before 1970. A plain `NUMERIC` in a key drops its last zeros | Round trips; compare with PostgreSQL | **Broken:** [times in older views](../docs/known-issues.md). Mended: d3, d4, d5, d8, d9, d17, n9. |
| P56 | A submitted plan is admitted, versioned, placed and retried as SQL is. One that is malformed or would repeat rows is refused by its fragment's name. `EXPLAIN (FORMAT plan)` gives the same rows | brief; Pl | **[N]** That a body's outputs add up is not checked | A plan among the questions; bad plans | Held. Mended: n2, n10, x3, x4, [a very small product](bugs/plans_run_out_of_digits.md) and [a `CHAR` in the next fragment](bugs/char_is_text_in_the_next_fragment.md). The audit's seven plans were exact |
| P57 | psql, psycopg, JDBC, Flight SQL and HTTP give the same rows, errors and atomic commits. The listed tools work. A cancel may go to any coordinator | C | Flight has no session. HTTP replies up to 64 MiB | The same questions and commits by each | **Broken:** [a few views and defaults are not restored from a `pg_dump`](../docs/known-issues.md). Mended: t6, n3, n5, n6, c14, d15, [three options of `pg_dump`](bugs/three_options_of_pg_dump.md) and [the restore of an index](bugs/table_takes_an_indexs_name.md). Four protocols held in the record. Also mended: [decimals that JDBC rounded](bugs/jdbc_rounds_to_an_earlier_scale.md) |
| P58 | A cursor keeps its version, also `WITH HOLD`. A client that stops reading holds its result for a minute at most | G; S | Reading starts the minute again | Fetch slowly under commits; then stop | Held. Mended: n1, n4, r14. The audit's slow cursors were exact, or lost their coordinator. Also mended: [a held cursor after a large commit](bugs/held_cursor_loses_own_rows.md) |

## Backups and upgrades

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P59 | A backup is one version of all schemas, tables, views, roles and grants, no older than its start, under commits and faults. It copies no damaged replica | G; O | Fails after 30 s without progress, and resumes. It trusts the name and size of a file that is there | Back up under faults; hold the restored cluster to the record | Held. Mended: p4, t9, t10, t11, a11. The record's backups under faults were each one fresh version, but 8 of the audit's 40 met [undecided timeouts](outside-check.md#the-eighth-repeat). Also mended: [a backup of another history](bugs/backup_of_another_history.md) |
| P60 | A restore gives exactly the backup's rows, on any cluster, or changes nothing. A damaged or unfinished backup is refused by name. `scripts/read-backup` gives the same rows | G; O | Not forgery. Existing roles and schemas are left. See P31 | Restore on four workers and go on; damage a file | Held. Mended: t9, t10, t11, a7, a11. Those backups gave their rows on four workers. `read-backup` was not tried. Also mended: [a view that read other columns](bugs/restored_view_reads_other_columns.md). So is [one over a view with a list of names](bugs/restored_view_over_a_listed_view.md) |
| P61 | A dropped table can be brought back for a day, even if its workers were all replaced | G; O | The last three of a name, a thousand in all. Not its views | Drop and bring back under writers and faults | Held. Mended: s7, s13, t14, a9. Held in the record, under writers and faults. `UNDROP` of two namesakes has a fix and a test, and was not tried from outside. Also mended: [a purge by the owner of a later schema](bugs/namesake_schema_purges_the_bin.md) |
| P62 | A rolling upgrade and its rollback give no wrong answer, lose no commit, and fail no statement but with `57P01` | G; O | In the documented order. **[N]** One fault meanwhile may give `58000`. From before 0.1.0, a full stop | Two builds, under load | **Broken:** [a catalog that goes back before `FINISH UPGRADE`](../docs/known-issues.md). Mended: n6, t16. Upgrades from `fcc8f3c`, `33dacdf` and `864d94a`, and their rollbacks, lost nothing in the record |

## Logins and grants

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P63 | A `GRANT` or `REVOKE` binds every later statement, on every coordinator and protocol, also through cached plans, shared queries and views | G; R | A statement that has begun goes on, as do a cursor and a run of `INSERT`s | Revoke, then ask elsewhere | Held. Mended: a4, a5, a6. Grants that raced with DDL bound every later statement in the record. Also mended: [a new grant that opened an earlier definition](bugs/new_grant_on_an_old_definition.md) |
| P64 | A role may do only what the table of roles says. A read-only user cannot write. A view reads with its owner's rights. All but admins see and cancel only their own queries, and see only tables that they have a privilege on | R; S; console | No grants on columns or rows | Try each statement as each role | Held. Mended: a1, a2, a3, a6, a7, a13, v4. Neither the read-only login nor a hostile role changed anything in the record. Also mended: [a role's own table in another's view](bugs/own_table_in_anothers_view.md) and [DDL that told of hidden tables](bugs/ddl_tells_of_hidden_tables.md). A dropped table that showed another role's namesake has a later fix and a test, and was not tried from outside |
| P65 | No password is stored. Guesses are slowed and logged. Other machines log in only over TLS. Without credentials a node listens on loopback only | G; R; O; C | For each coordinator | Search the files; guess | Held. Mended: a14, n8. |
| P66 | Every login, refusal and change of a definition or grant has a line in the audit log, without the statement's text | R | Not if the coordinator is killed just then | Compare the log with what was sent | Held. Mended: a14. |
| P67 | A worker's key cannot commit, query, reach etcd or pass for a coordinator's. Certificates expire, and are renewed with no restart | G; O | It can read every replica. Nothing is revoked | Connect with that key | Held. That key opened neither of etcd's ports, logged nobody in, and could not run a coordinator. Expired certificates were refused, and new ones taken up with no restart. Forged calls between nodes were not tried |

## Resources

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P68 | A query that passes its memory limit, or the worker's, spills or fails with `53200`. The worker lives. Tables may be larger than memory | G | **[A 1ebbd89, 3cde41f, cfdb794]** Leave 256 MiB of room, and a worker may overshoot by hundreds of MiB. One value, group or frame must fit | Small limits; sample the processes' memory | Held. Mended: r10, r13, s5, t13. For hostile statements, see P69 |
| P69 | No statement ends a node, or takes it past those limits and that room | G; README | **[A 6ab269c, cda630a]** "A known bug": five statements with long values pass the room by 150 MiB. **[A cda630a]** A coordinator may take `load-memory`, up to 3 GiB, besides; only O says so | Hostile statements from a reader; sample memory | Held. Mended: r1, r2, r4, r5, r8 to r11, v3. In two hostile runs on `14bcc1cd` no node ended, and workers held 772 MiB at most of the 1,024 allowed. Also mended: [long names](bugs/long_names_are_copied.md) and [wide tables](bugs/columns_take_uncounted_room.md). Comments on schemas, which had no bound, have a later fix and a test, and were not tried from outside |
| P70 | A cancel, disconnect or timeout frees planning within 10 s. Past its budget a statement gets `54001`. Slow plans keep no quick one waiting | G; S | 200 ms in a quick slot | Costly statements beside `SELECT 1` | Held. Mended: r6, a15. |
| P71 | A plan grows in proportion to its subqueries, and fifty plan in under a second | G | **[A 5b2a88d]** One shape is quadratic. **[A 3b9e1ff]** "A known miss": a sum of fifty `IN`s takes 1.1 s | The coordinator's CPU time for `EXPLAIN` | Held. Mended: r15. A sum of fifty planned in 0.34 s, and one of a hundred in 1.3 s |
| P72 | What a coordinator holds for clients counts against its memory, and one user may have half. A query that lacks memory because of others waits 20 s, and gets `53000` | G | 400 KiB for each connection | Hoard cursors and statements | **Broken:** [later rows, long requests and loads get `53000` without a wait](../docs/known-issues.md). Mended: r9, and [merges that no user was charged for](bugs/merges_are_charged_to_nobody.md) |
| P73 | No body is read before its login. Connections that never log in keep nobody out | G | 2,048 for each port | Open thousands, and probe | Held. Mended: a16. |
| P74 | A slow expression keeps no other query from a thread. A worker whose threads are stuck, or a coordinator that cannot serve, is not healthy | G | 12 for each thread and priority | Costly functions beside a cheap query | Held. Mended: r7, r16. |
| P75 | Heavy queries yield for half of `wait-max` at most, and resource groups share the cluster by weight | O; README |  | Mixed classes on a full cluster | Held. Mended: r14, and [the weights](bugs/weights_count_within_one_class.md). Groups of weights 4 and 1 got 239 and 70 answers |

## The rest

| | Promise | Source | Limits | Check from the client's side | Verdict |
|---|---|---|---|---|---|
| P76 | `scripts/demo`, `scripts/test`, the README's commands and the tutorial work as written. `berth up` brings a cluster back with its data | README; tutorial | Debian, Rust 1.95 | Run them on a new machine | Held at `00239c48`, in a fresh clone: the demo, the README's commands, the tutorial, and `berth up` after each of those two. The machine had the Debian packages already, and `scripts/test` was not run there |
| P77 | `EXPLAIN`, the system tables, the console and `/metrics` report what the documents say | S; console; O | Sizes count deleted rows until a seal | Compare with what was done | Held, as far as its cases go. Mended: c6, c10, and [wrong rows from system tables](bugs/system_queries_skip_the_repairs.md). For what is left of their SQL, see P54. The rest was not checked |
| P78 | The measured figures can be had again by their commands | README; performance, fleet, deep | **[A]** Most are of earlier builds, with all data cached. Goals that are missed are named there | `bench/run` | Not checked |
