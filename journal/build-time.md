# Build time

**Problem.** A newcomer waited 5 to 7 minutes on 32 cores, and 42 on two, before `scripts/demo` ran its first query. A crate's own
tests shared that build, so an edit in the planner cost minutes.

A cold `cargo build --release` of 5970c6f took 68 minutes of CPU (5 min 10 s on 32 idle cores). Our own crates started after about four
minutes, so nearly all of it is the optimising of Arrow, DataFusion and sqlparser.

| Option | CPU time of a cold build | |
|---|---|---|
| `release` for everything | 68 min | The old way. |
| Our crates at `opt-level = 1`, and incremental | 11 min for our crates alone | It leaves the dependencies, which are most of it. |
| Fewer features of DataFusion | not measured | `datafusion-pg-catalog` turns its default features on again, and with them xz, bzip2 and Parquet's data source. |
| **No optimisation, and no debug information** | **15 min** | Chosen, as the `dev` profile. |

By the clock the gain is smaller: 4 min 16 s on 32 cores of which half were busy, and over 4 minutes on idle ones, against 6 min 36 s for `release` there.
The aim was half. Three of DataFusion's crates compile one after another, for 47, 15 and 75 s without any optimising, and ours wait for them.

We expected an unoptimised DataFusion to be too slow to show anybody, and had planned a list of hot crates to optimise. It was not needed.
The demo loads its 2.5 million rows in 7 s, and its dashboards take 70 to 180 ms, on a host that was busy with other work.

After a small edit, `cargo test -p` had built the crate's tests in 2 s for `scheduler` and `storage`, and 7 s for `planner`. Running them unoptimised
took 13 s for `scheduler`, but over 100 s for `storage` and over 75 s for `planner`, which miss the aim of 30 s. A crate's first run also builds its dependencies again, with its own features.

Benchmarks and `scripts/test` still use `release`: the tests of real clusters load millions of rows, and the promises have time limits.
