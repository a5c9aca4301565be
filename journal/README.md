# Journal

One file for each design decision: the problem, what was tried, what it measured, and what we got wrong. Figures are of
the build at the time; [Performance](../docs/performance.md) has the present ones. Older entries use words that have since changed: [the table](words.md) has today's.

To see why Berth is shaped as it is, read [Exchanges](exchanges.md), [Herding](herding.md), [Skew](skew.md) and
[Replicas on disk](replicas-on-disk.md) first. For how far it can be trusted, read [Faults](faults.md), and the [bugs](bugs/README.md) that aimed cases found after it.

## Scheduling

- [Peaks](peaks.md): Monday's peak, and workers with little memory.
- [The collapse](collapse.md): how jobs took small workers past their memory, and what lets a long tile be in time.
- [Herding](herding.md): choosing replicas so that queries that arrive together do not pick the same ones.
- [Placement beside a worker that refills](refilling-workers.md): sparing an empty worker until it has its buckets.
- [Read replicas of a large bucket](large-read-replicas.md): copying a bucket that is too large to fetch as a query needs it.
- [Skew](skew.md): cutting a bucket that is fifty times the rest.
- [Join variants](join-variants.md): swapping a join's sides and spreading a hot key, once the inputs are known.
- [Streaming results](streaming-results.md): waves, and how a result that is partly sent outlives its worker.
- [Width](width.md): how many workers a query should use.
- [Homes](homes.md): placing scans of data that is not in memory, and how one zone became a herd.
- [Mechanisms](mechanisms.md): the scheduler with each of its parts switched off in turn.
- [Exchanges](exchanges.md): why a fragment waits for its inputs and pulls them, and how 600 workers avoid 360,000 streams.
- [Queueing](queueing.md): admission, and where queries wait and in what order.
- [Overload](overload.md): letting in or refusing whole pages, and telling an overload from a crowd that waits.
- [Priorities](priorities.md): who gets the core when there are too few.
- [Short queries beside long ones](short-beside-long.md): why small tiles waited behind jobs and trends.
- [Shares](shares.md): a fair part for each role, resource groups, and estimates for admission.

## Planning and running

- [Cold tiles](cold-tiles.md): what a query costs when no summary serves it.
- [Borrowed columns](borrowed-columns.md): joined labels beside the facts, exact by one digest. Since deleted.
- [What the work on speed cost](cost-of-the-work-on-speed.md): other benchmarks' queries beside 0.3.0's.
- [Shortcuts](shortcuts.md): what each of five gains on whole pages, and which two went.
- [Key bitmaps](key-bitmaps.md): a large dimension as bitmaps of its keys, and why a word was too short for many workers.
- [Proven keys](proven-keys.md): a verdict for each version that an id is unique or local, and the plans that it allows.
- [Checked trees](checked-trees.md): the rules that a plan's tree is held to after every pass, how a guard stays marked, and the passes' switches.
- [Local keys](local-keys.md): groups for each id, and what else kept summaries from paying.
- [Paths and samples](paths-and-samples.md): JSON paths, `TABLESAMPLE` and `IGNORE NULLS`.
- [The binder](binder.md): why Berth resolves names and types itself, and how the system's tables go through it.
- [Lowering](lowering.md): from the bound tree to DataFusion's plan, and subqueries that fail on rows nobody asks for.
- [One table of functions](function-table.md): signatures, lowerings, and how `CHAR` and a result's types are carried.
- [NUMERIC](numeric.md): a scale for each value, at nearly the speed of a decimal.
- [Stored definitions](stored-definitions.md): why views and defaults are kept as printed SQL, and how an earlier build's keep their meaning.
- [Cutting plans](cutting-plans.md): why the planner has a tree of its own beside DataFusion's.
- [Outside the workers](outside-the-workers.md): what etcd, planners and coordinators cost a page, and why the version is still read from etcd.
- [One coordinator plans for all](shared-plans.md): why each plan of a page is made, and how coordinators share them.
- [Cold code](cold-code.md): huge pages for coordinators and planners, etcd's timers, and the cheaper reads of the version that were weighed.
- [One plan for a shape](plan-shapes.md): which constants can be lifted out, and what is still planned each time.
- [Equivalent forms](equivalent-forms.md): the forms of one query that cost far more than their neighbours.
- [Grouping before dimensions](grouping-before-dimensions.md): when that beats a lookup for each row.
- [Uneven values](uneven-values.md): common values and histograms, and broadcasts that turn out large.
- [Range joins](range-joins.md): one sorted lookup for them and for `ASOF JOIN`.
- [Percentiles](percentiles.md): a histogram first, and then only the bins that decide.
- [Ranges](ranges.md): sorts, windows, offsets and percentiles that no one core could hold, and the heavy queries beside DuckDB.
- [Subqueries](subqueries.md): which ones are hidden from DataFusion, and joined by us.
- [Names](names.md): scopes that DataFusion lacks, and how a refusal knows whose fault it is.
- [The dialect](dialect.md): one crate for PostgreSQL's SQL, and a test that tells when a workaround can go.
- [Planner processes](planner-processes.md): why statements are planned where they can be killed.
- [Join filters](join-filters.md): a broadcast set of keys, rather than a Bloom filter.
- [Exporting plans](exporting-plans.md): why `EXPLAIN (FORMAT plan)` writes each fragment as SQL.
- [Running a body](running-a-body.md): what it costs to start a fragment's operators, when they have only a few thousand rows.
- [Materialized views](materialized-views.md): a rollup beside each file, in place of a table that every commit keeps up.
- [Cached partials](cached-partials.md): not reading history again with nothing declared, and what a key must name.
- [Summaries](summaries.md): why they are by-products of queries, and not cubes.
- [What a summary costs](cost-of-a-summary.md): lighter hits and misses, splits by key, and why summaries still go by files and not by version.
- [The store of summaries](summary-store.md): corrections for deletes and joins, and why they save less than the model said.
- [Bounds on functions](function-bounds.md): why no call can end a node or outlive its cancel, and when a query is blamed for deaths.
- [Our own operators](own-operators.md): joins that stay in the cache, and pass their keys down to the scan.
- [The stored form](stored-form.md): operators on dictionary codes and narrow integers, and percentiles by counts.
- [Joins on stored forms](join-lookups.md): with sorts, running sums, and what bounds the heavy queries.
- [Joins of facts](joins-of-facts.md): choosing the side to build on as the join runs.
- [What is left in a page's joins](joins-of-a-page.md): six small changes, and why whole pages hardly show them.
- [Group numbers](group-numbers.md): keys that are packed by their ranges.
- [Long chunks](long-chunks.md): dictionaries that last for a scan, and how far a star is from a bare interpreter.
- [Groups by an id](groups-by-id.md): distinct values in bitmaps, and why the hash table was not the cost.
- [Long sets](long-sets.md): a distinct count that spills by value, and whole sets for many groups.
- [Distinct values](distinct-sets.md): sets that are sorted by group, and percentiles under a `LIMIT`.
- [What a tile costs apart from its rows](cost-of-a-tile.md): etcd and the planner, more than the workers.
- [Costly scalars](costly-scalars.md): long numerics, digests and JSON without an allocation for each row.
- [One executor](one-executor.md): no second engine to fall back on, what our operators gain over DataFusion's, and what was tuned since.
- [Narrow exchanges](narrow-exchanges.md): rows that keep their stored forms in shuffles and spills.
- [What jobs cost](cost-of-jobs.md): joins, sorts and windows that hold their rows narrow.
- [The costliest tiles](costliest-tiles.md): groups, distinct sets and shuffles to a large dimension.
- [Summaries at the real size](summaries-at-the-real-size.md): what each class of tile gains by them, and why little is left.
- [Little memory](little-memory.md): where Monday's time went at its real size, and joins that go in parts.
- [Spilling](spilling.md): states of ten times the memory limit, also with one hot key.
- [Other schemas](other-schemas.md): fifty dashboards that the operators had not been fitted to, and what was slow.
- [Text keys](text-keys.md): fingerprints in the cache, for tenants' names and UUIDs, and a schema that was held out.
- [The cost of an instance](cost-of-an-instance.md): cache misses in 600 processes, and how to measure a gain of 5% on a noisy host.
- [What 600 workers cost](many-workers.md): wake-ups, handshakes and relays, and what still bounds it.
- [Pausing joins](pausing-joins.md): making a join give up its thread, so that it can be cancelled.
- [Sound rules](sound-rules.md): a name of its own for every column, and an audit of what each rule makes.

## Data and commits

- [The slowest of 600](slowest-of-600.md): why a feed fell behind, and rows that travel with their links.
- [Keepers](keepers.md): one mechanism in the place of five, so that a catalog that goes back loses nothing.
- [Rows that are merged with a loss](merged-losses.md): a bucket adopts a lost head, so that its earlier rows stay readable.
- [Tables that a loss had created](lost-and-found.md): they may hold the only copy of earlier rows.
- [The appender](appender.md): one append for every change that is ready.
- [Many tables](many-tables.md): what idle tables cost, and default layouts.
- [What a query of the catalog costs](cost-of-the-catalog.md): gathering only the tables that it can reach.
- [Batches of changes](batches.md): a driver's batch as a few queries, with each statement's count and error.
- [Writes on workers](writes-on-workers.md): receipts as rows, adopted segments, and dropping partitions.
- [The real counts](real-counts.md): ten billion rows on a worker, and 5,000 tables on 600 workers through a lost zone.
- [Long transactions](long-transactions.md): many changes beside a feed.
- [The lake](lake.md): files as partitions, exports that cannot look finished, and which libraries read Iceberg.
- [Layouts beside writers](online-layouts.md): catching up by the difference between two heads.
- [Changing a layout](changing-a-layout.md): new buckets, key, order or replicas for a table that keeps all else.
- [Reading files](reading-files.md): who reads a file that is loaded, and what is done in doubt.
- [Replicas on disk](replicas-on-disk.md): a format in which a lost or damaged write makes a version unreadable, and never wrong.
- [Unreadable data](unreadable-data.md): versions of the format, and when a worker may delete what it cannot read.
- [Repair](repair.md): fetching sealed files by byte range from all their voters.
- [Failed disks](failed-disks.md): finding a worker that answers while its disk does not.
- [Wide commits](wide-commits.md): dashboards that read the newest rows, while every bucket gets some each second.
- [Sealing](sealing.md): who builds a bucket's files, what manifests cost at 4.5 TB, and a disk that filled with candidates.
- [When to seal](when-to-seal.md): steady feeds, a giant bucket, and slowing a load.
- [Bitmap files](bitmap-files.md): with manifests in pages, and a start that reads no sealed file.
- [Fed tables](fed-tables.md): what a feed costs workers and queries.
- [The cost of a commit](cost-of-a-commit.md): upkeep that passes most buckets of a wide table by, keys found by bisection, and what only another format would gain.
- [Merge policy](merge-policy.md): how often a byte is written, and merging in memory so that scans do not pay for that.
- [Partitions](partitions.md): why the catalog does not list them, and why an expiry is a commit.
- [Scans](scans.md): the cache, and reading a few rows from each of thousands of buckets.
- [Decoding and selecting](decoding.md): vectors, masks, and columns that are never decoded.
- [Pushdown](pushdown.md): any condition before the other columns.
- [Cache misses](cache-misses.md): decoding pages ourselves, as late as possible, and keeping long scans out of the cache.
- [The file format](file-format.md): Parquet with pages of our own making, measured against Vortex and DuckDB.
- [The disk's queue](disk-queue.md): reading ahead of the core, and dashboards before long scans and upkeep.
- [Indexes](indexes.md): hash tables beside the segments, on which no answer depends.
- [Finding a key](keys.md): sorted data as the only index, and a cache of hashed keys that bought nothing.
- [Random keys](random-keys.md): an index of primary keys, for the files that earn one.
- [Delete bitmaps](delete-bitmaps.md): derived by each replica, what a scan pays for them, and a late upsert that brought its row back.
- [Conflicts](conflicts.md): checking keys as a commit is linked, so that an UPDATE can succeed under a feed.
- [Purging](purging.md): getting a deleted row's bytes off every disk.
- [The catalog's log](catalog-log.md): one compare-and-swap for every change, and what a linearizable read costs.
- [The catalog's size](catalog-size.md): why one open cursor filled etcd, and how the catalog's formats are told apart.
- [Transactional DDL](transactional-ddl.md): tables that have buckets before they have a name, and commits that can be cancelled.
- [Changes written as queries](changes-as-queries.md): UPDATE, DELETE and MERGE, their conflicts, and ALTER without touching a row.
- [Competing commits](competing-commits.md): a queue for commits to the same buckets, so that a slow writer is not starved.
- [Loads and moves](loads-and-moves.md): loads larger than memory, while buckets move.
- [etcd members](etcd-members.md): why every start catches up from all the others, after a witness file lost commits; and a full etcd.
- [Nodes that half work](half-working-nodes.md): a slow or lossy leader of etcd, and a coordinator that is cut off.
- [Outages of the keepers](outages-of-keepers.md): which can be mended, and which would lose a commit.
- [Reading files together](one-reading.md): each file is read by its own evidence, and the closest name wins.

## Nodes and clients

- [The allocator](allocator.md): fitting 600 workers on a host, and giving memory back.
- [TLS between nodes](node-tls.md): what it costs to have it on by default.
- [Client protocols](client-protocols.md): our own loop over PostgreSQL's messages, transactions and the catalog.
- [What real tools need](tools.md): schemas, views, types stored as text, batches of INSERTs, and a catalog that tools believe.
- [Memory held for clients](client-memory.md): quotas for requests and cursors, and why no flood keeps a health check out.
- [The console](console.md): which queries it remembers, and what read badly on the screen.

## Operations

- [The oldest build](oldest-build.md): how builds before the last release are kept out of a cluster.
- [True outcomes](true-outcomes.md): three reports of success that were false.
- [Backups](backups.md): files named by their bytes, written by the workers, and restored as a load; and the recycle bin.
- [Object stores](object-stores.md): one reading of failures, unreachable apart from damaged, and the names of objects.
- [Pruning backups](pruning-backups.md): without a lock; and what a backup need not read again.
- [Snapshots](snapshots.md): why a snapshot is held heads and no pin, and how it meets purges.
- [Policies](policies.md): a policy is an ordinary filter that its scan remembers.
- [The rights of the past](rights-of-the-past.md): why old rows need the rights of then and of today, and how a snapshot keeps those.
- [Single sign-on](single-sign-on.md): a provider's user is a role that the first login makes.
- [The history of queries](query-history.md): an ordinary table that no statement waits for.
- [Explaining the past, and undoing a drain](operator.md): the console over the history, plans without constants, and why a drained worker is still healthy.
- [Roles](roles.md): checking a plan at the version that it reads, and DDL by its edits; and why workers have an authority of their own.
- [Erasing the catalog](erasing-the-catalog.md): a purged value in keepers' files, in samples and in etcd.
- [Leaks that stay](leaks-that-stay.md): timing, the workers' key, and what a purge leaves of the catalog.
- [One release back](one-release-back.md): the protocol beside 0.1.0 is deleted, and older clusters upgrade by a stop.
- [Rolling upgrades](rolling-upgrades.md): two encodings of one message, and queries that keep to one build.
- [Guiding an upgrade](guiding-an-upgrade.md): `berth upgrade`, and the Helm chart.

## Testing

- [The baseline](baseline.md): the commit that later figures are compared with.
- [The engine beside 0.1.0](engine-figures.md): alternating runs against ClickHouse and DuckDB, with a held-out schema.
- [Runs on one host](one-host.md): 4 and 600 workers beside DuckDB and Trino, with faults, small caches and feeds, up to 0.1.0.
- [The fleet with TLS](fleet-with-tls.md): the target on many machines, with sealed files and the present executor.
- [The fleet](fleet.md): 600 workers with a core each, on 75 machines.
- [Where the time goes](where-the-time-goes.md): pages and a feed on 600 workers, against the least that the hardware needs. And [on 24](where-the-time-goes-on-24-workers.md), with little memory.
- [Deep](deep.md): data far larger than memory, on 60 machines.
- [Earlier builds](earlier-builds.md): the measurements that later ones replaced, and the run on 600 separate machines.
- [The history workload](history-workload.md): checking answers that change, on data that no reference can hold.
- [The Monday workload](monday-workload.md): how its answers are checked, how heavy its pages are, and the first results.
- [Monday, measured](monday-figures.md): on an idle machine, and at its real size.
- [A page's CPU beside 0.2.1](page-figures.md): both builds in turn, on an idle machine.
- [Monday's driver](monday-driver.md): how it came to be on time in an overload, and why every run ends.
- [Compiler settings](compiler-settings.md): LTO and AVX2 gave little, and a profile a seventh.
- [Build time](build-time.md): why the demo is not optimised.
- [Simulation](simulation.md): the query protocol under faults, on one thread and by seed.
- [Differential testing](differential-testing.md): random queries against DuckDB, and the wrong answers that they found.
- [Dashboard SQL](dashboard-sql.md): what was wrong or slow in SQL that no generator or benchmark had written.
- [Kinds of numbers](kinds-of-numbers.md): dividing and rounding as PostgreSQL does, while keeping cheaper types.
- [Answers](answers.md): tests that passed on ten digits or on no rows, and regular expressions and variances of our own.
- [Literals and time zones](literals-and-zones.md): one parser in place of repairs, and a session's zone written into its plans.
- [Faults](faults.md): checking the guarantees from outside, on real processes, and what that found.
- [Starved workers](starved-workers.md): why 600 workers on too few cores failed queries, and what mended that.
- [The check from outside](outside-check.md): every promise, held against a record made without reading the code.
- [Promises](promises.md): the 78 promises of that check, each with its verdict.
- [A repeat is skipped or stored only with proof](proofs-of-repeats.md): what is harmless, the same load, and upgrades.
- [Judging a repeated load by what was written](judging-repeats.md): one rule after restores, a day of labels, and other roles' repeats.
- [Which loads a restored table holds](lineage-of-restored-tables.md): the tracing of rows that this has replaced.
- [The cost of fixes](cost-of-fixes.md): sixteen kinds of work, timed before and after.
- [The record of clients before 0.2.1](record-of-0.2.1.md): what held, and what was not checked.
- [The record of clients before 0.3.0](record-of-0.3.0.md): its promises, every run, and the ones that failed.
