# One executor

## The problem

At `5970c6f` the planner's tree became DataFusion's physical plan, and then its protobuf. The worker matched patterns in that to recover what the tree had
known, ran [our own operators](own-operators.md) where they fitted, and otherwise DataFusion's, without saying so. An aggregate could change engines in mid-query.
So a rule about memory or cancelling had to be kept twice, once by wrapping operators that were not ours ([an example](pausing-joins.md)), and EXPLAIN could not say what had run.

## The choice

- **Make ours DataFusion operators, which the planner picks.** That keeps the protobuf, the wrappers, and DataFusion's cost of starting a plan,
  which [was two and a half times ours](running-a-body.md) on a dashboard's instance. It was not built.
- **Send our own steps, and build only our operators** (df6521d). Chosen. DataFusion still parses, binds and optimises, and its expressions, accumulators and
  window functions run inside our operators. Its operators remain as the judge in `exec/tests/sql`.

We had expected less code. The executor and the planner grew by 880 lines instead, since we now own sorts, windows, grouping sets, `unnest`, recursion and [spilling](spilling.md).

## Ours beside DataFusion's

`cargo run --release -p berth-exec --example operators`: 2 million rows in memory, one thread, the least of five runs, on a quiet 8-core VM. There are no
morsels or runtime filters here, which are most of what ours gain on a worker.

| | Ours, ms | DataFusion, ms |
|---|---|---|
| Join on one key | 20 | 21 |
| Join on two keys; anti join | 13; 12 | 24; 24 |
| 240 groups | 17 | 22 |
| **1.7 million groups** | **265** | 195 |
| 50,000 groups of long text | 87 | 87 |
| Distinct texts in each of 260,000 groups | 318 | 3,483 |
| Sort, of which only a late page is wanted | 433 | 9,197 |
| Top 10 | 2.5 | 4.1 |
| `rank()` over 260,000 partitions | 423 | 1,194 |

The sort flatters ours, since DataFusion runs that one as a top N. Ours loses with very many groups. A second run, with the tags below, had 267 against 219 there, and
118 against 95 for long text. It stays because it wins where dashboards are, and a worker gives it a morsel at a time where it can.

## What was tuned since

The freight mix on 4 workers and that VM, with 32 clients for 5 s, in turns. The machine's speed drifted, so compare within a column.

| | Queries a second | Workers' CPU ms a query |
|---|---|---|
| f836539 | 403, 438, 476 | 17.6, 16.1, 14.7 |
| With smaller morsels, and cheaper casts and decimals | 474, 488, 515 | 14.7, 14.2, 13.4 |

- **Morsels.** The first had 8 MiB whatever the input, so a join over an exchange seldom had a table that fitted a core's cache. It now has 1 MiB, taking a scan
  with a range to keep an eighth of its rows. Later ones have 16,384 rows. One run each of 4 MB and 32,768 rows, 1 MB and 32,768, 1 MB and 16,384, and 0.5 MB and 8,192
  took 15.2, 14.0, 13.1 and 13.5 ms a query. Those are within the drift of each other.
- **Tags in a group table's slots.** A new key no longer reads the keys that it collides with. In a loop by itself, on a busy host, 2 million new keys of two words
  took 93 ns each against 122, and 250,000 took 20 against 36. With 200 groups a row costs 0.4 ns more. The gain did not show in the table above.
- **A partial aggregate that reduces nothing** skips its table for eight times as many rows. **Short strings** take 16 to 64 bits of a key instead of 128, and
  a long one is kept once instead of twice. These were not measured apart.
- **Sums of one integer plus constants** become one sum and a count. Ninety of them over the wide table went from 14 times DuckDB's time to half.
- **Groups of a regular expression** are found by a lazy DFA. On a busy host before, and on the VM after, a query over URLs took 4.0 and 2.7 times DuckDB's CPU.

## What did not pay

- **Looking up in one loop, and dropping rows in another.** In a join's probe 90% of the samples were on one load, and we guessed that it waited for the store
  before it, whose place depends on the last load. Split so, in joins, groups and the scan's checks, the largest join took 377 to 390 ms against 347 and 419.
  The samples only moved.
- **Inserting a group without a branch** gained 0 to 20% in a loop by itself, and nothing for large tables, which wait for memory.
- **Direct calls between crates.** A position-independent program calls them through a table that each process has its own copy of. We patched the 1.5 million such calls
  in a binary, and ran it [side by side](cost-of-an-instance.md#first-a-way-to-see-5) on 150 workers of a busy host: 446 to 471 µs an instance against 450 to 491.
  That is 3%, and not the 11% of a fixed address. The compiler would do it with `-C relro-level=partial`; we have not built that.

On those 150 workers, a query's CPU was 53% in the workers' compute threads, 26% in their I/O threads and 20% in the coordinator. No function of ours had over 3%.

## Where it stands

Berth's time over DuckDB's, as a geometric mean, with everything cached (`bench/run analytics`). Each is one run. **All three goals are missed.**

| | Goal at scale 10 | Measured | Worst query | Conditions |
|---|---|---|---|---|
| TPC-H | 0.55 | 0.70 | 3.1 (20) | Scale 10, on 12 cores of a quiet host of 32, while TPC-DS ran on others |
| TPC-DS | 0.5 | 0.59 | 5.0 (39); 2, 23 and 57 are over 3 too | The same |
| Wide table | 1.0 | 1.06 | 3.0 | Scale 5, the VM. `5970c6f` had 1.96 and 14.3 |

With caches of a tenth of what is stored, and DuckDB at 1 GiB, TPC-H was at 0.71, and its worst query at 2.3.

In that run the rows of TPC-DS 65 and 71 differed from DuckDB's. The ORDER BY of both allows ties, and the benchmark compared row by row.
That was the whole cause: at scales 3 and 10 the sort keys agree row for row, and without the LIMIT the rows are the same (181,701 and 9,655 at scale 10).
The benchmark now lets rows that tie come in any order.

### Many workers on one host

`bench/run host --workers 150 --scale 0.25 --buckets 2048 --coordinators 1 --clients 40` on the VM, in turns, for 6 s each. That is 19 workers to a core, as with 600 on 32.

| | Queries a second | Workers' CPU ms a query |
|---|---|---|
| `5970c6f`, which was linked at a fixed address | 610, 588 | 9.5, 9.8 |
| f836539 with the tuning above | 479, 498 | 12.6, 12.1 |
| The same, linked at a fixed address | 571, 580 | 10.3, 10.2 |

We had looked for the loss in the operators' bounds and in the new executor. **Four fifths of it is [address randomisation](client-memory.md#address-randomisation),**
which we had believed did not show end to end. Processes at one address share their relocated tables, and probably what a core's branch predictor has learnt.
A machine with one worker has nothing to share, though we have not measured one. So the program stays position-independent, and this set-up is a fifth slower.

### Other schemas

Over the 82 dashboards of `bench/run shapes --scale 0.3`, the workers took 1.11 times the CPU of `5970c6f` (one run). The worst were searches for one merchant, at twice.
Dictionaries in the cache could now have more than 256 strings, and each row's fingerprint was then a cache miss. Such a column now keeps one for each row.
The worst query then took 4.4 ms, against 7.5 and 8.9 before, and 3.7 and 3.9 at `5970c6f`. Another of them, with a top N, is still at 10.1 against 6.5.

## What is left

- Grouping by a dimension's text after a join costs 100 to 200 ns a row (TPC-DS 4, 11, 47, 74). Grouping by the join's key first would avoid it.
- Each driver builds its own table of a broadcast side. TPC-H 9 built one 15 times.
- A scan applies `<>`, `IN` and `LIKE` only as hints, so it copies the column and the filter tests it again.
