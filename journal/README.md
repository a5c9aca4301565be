# Journal

One file for each design decision: the problem, what was tried, what it measured, and what we got wrong.

## Scheduling

- [Herding](herding.md): choosing replicas so that queries that arrive together do not pick the same ones.
- [Skew](skew.md): cutting a bucket that is fifty times the rest.
- [Width](width.md): how many workers a query should use.
- [Exchanges](exchanges.md): stages, pulled outputs, and relays that stay where they are.
- [Queueing](queueing.md): admission, and where queries wait and in what order.
- [Priorities](priorities.md): who gets the core when there are too few.

## Planning and running

- [Cutting plans](cutting-plans.md): why the planner has a tree of its own beside DataFusion's.
- [Subqueries](subqueries.md): which ones are hidden from DataFusion, and joined by us.
- [Join filters](join-filters.md): a broadcast set of keys, rather than a Bloom filter.
- [Exporting plans](exporting-plans.md): why an exported plan's bodies are SQL.
- [Running a body](running-a-body.md): the fixed cost of a run over a few thousand rows.
- [Our own operators](own-operators.md): joins that stay in the cache, and pass their keys down to the scan.
- [The cost of an instance](cost-of-an-instance.md): six ways to cut it that did not pay.
- [Pausing joins](pausing-joins.md): making a join give up its thread, so that it can be cancelled.

## Data and commits

- [Replicas on disk](replicas-on-disk.md): immutable links and segments, of which a disk may forget any.
- [Scans](scans.md): the cache, and reading a few rows from each of thousands of buckets.
- [The catalog's log](catalog-log.md): one compare-and-swap for every change, and what a linearizable read costs.
- [Competing commits](competing-commits.md): turns, so that a slow writer is not starved.
- [Loads and moves](loads-and-moves.md): loads larger than memory, while buckets move.
- [etcd members](etcd-members.md): keeping a member with an old or empty disk from voting.

## Nodes and clients

- [The allocator](allocator.md): fitting 600 workers on a host, and giving memory back.
- [TLS between nodes](node-tls.md): what it costs to have it on by default.
- [Client protocols](client-protocols.md): our own loop over PostgreSQL's messages, transactions and the catalog.
- [The console](console.md): which queries it remembers, and what read badly on the screen.

## Testing

- [The baseline](baseline.md): the commit that later figures are compared with.
- [Simulation](simulation.md): the query protocol under faults, on one thread and by seed.
- [Differential testing](differential-testing.md): random queries against DuckDB, and the wrong answers that they found.
- [Dashboard SQL](dashboard-sql.md): what was wrong or slow in SQL that no generator or benchmark had written.
- [Faults](faults.md): checking the guarantees from outside, on real processes, and what that found.
- [Starved workers](starved-workers.md): why 600 workers on too few cores failed queries, and what mended that.
- [The check from outside](outside-check.md): every promise, held against a record made without reading the code.
