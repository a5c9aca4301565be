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

## A release build, and CI

**Problem.** At 5c98419e a release build took 14.5 minutes on 32 cores, and CI 59. `cargo build --timings`, on a host with other work, showed why (15 min 45 s, 158 minutes of CPU):

| Crate | Starts at, s | Takes, s | Of which one thread checks types |
|---|---|---|---|
| `datafusion-catalog` | 161 | 92 | 74 |
| `datafusion-catalog-listing` | 235 | 50 | 34 |
| `datafusion` | 269 | 160 | 121 |
| `berth-sql` | 390 | 496 | 45 |
| `berth` | 887 | 58 | |

**One walker.** Each of 26 visitors had its own copy of sqlparser's walk. All now go through one `dyn` visitor (`binder/src/walk.rs`), and the binder has since removed most of them.
With the dependencies built, all of Berth's own crates take 182 s on a quiet host. The two changes were not timed apart.

**What bounds a cold build** is the three crates of DataFusion above, which check their types one after another before any of ours that use them can start. The time goes to proving `Send` and `Sync` for
each `async_trait` method. DataFusion's pull requests 24325, 24329 and 24330 remove most of it, and 55 does not have them. Ways round it that were looked at:

| Option | |
|---|---|
| DataFusion 56 | The way to go, and not tried: `datafusion-pg-catalog` 0.19 needs 55, so its tables must be ours first |
| DataFusion without its `sql` feature, so that an expression holds no syntax tree | `datafusion-substrait` turns it on |
| Our crates on DataFusion's parts, and not on the crate that joins them | Substrait still needs that crate, so the link waits nearly as long |

On a quiet host of 32 cores, once each. The released build's figure includes building `tools/protoc`.

| Build | By the clock, s | CPU, s |
|---|---|---|
| 5c98419e, cold | 672 | 7,464 |
| c996181e, cold, by the README's `cargo install` | 394 | 6,064 |
| Its first incremental build | 140 | 2,146 |
| After one line in `binder`; in `exec`; in `storage` | 24; 23; 27 | 110; 104; 154 |

From the busy host's timings we had guessed that 7 minutes was out of reach without a newer DataFusion. It was not.

**After a change,** `scripts/build` compiles incrementally, in the release profile, so that it shares its dependencies with the tests. A profile of its own would build them twice.
`opt-level = 1` for our crates was tried, and still took 31 minutes of CPU from cold, so it was not kept.

**CI.** pytest ran eight files at a time. It now runs 20 *units* on 32 cores, longest first: a test, or the tests of a file that share a fixture (`tests/scheduling.py`).

| Run | Tests | pytest | All of `.ci/run` |
|---|---|---|---|
| 5c98419e's binary, 16 at a time, beside other builds (load up to 108) | 1,899 | 580 s | |
| 20 at a time, beside other builds and tests (load up to 210) | 2,125 | 834 s | 1,598 s |
| 20 at a time, on a nearly quiet host, with the dependencies built | 2,169 | 450 s | 727 s |

We expected to need a narrow lane for tests that want quiet cores or much memory, and built none. The host used at most 39 GiB. Two tests failed for load alone, and each showed a real fault:
[a death that a quick restart hid](bugs/a_quick_restart_hides_a_death.md), and probably a `levenshtein` that did not look for a cancel within a row, though that run's logs were lost.
One reason may be that Linux shares the cores among sessions, and each node is a session of its own. A compiler's many threads count as one.

The Rust tests run beside pytest and end at about the same time (474 s), so nextest would gain nothing yet. Clippy has a build folder of its own, since cargo locks one.
Both folders are outside the checkout. Cargo judges our crates by their files' times, so a folder that two checkouts share could give one the other's code: CI cleans those crates first.

**Installing.** `cargo install --git` does not read the checkout's `.cargo/config.toml`, and `etcd-client` has no feature that brings a `protoc`. So the README's line names Debian's.

**etcd's versions.** `tests/test_etcd.py` and `test_etcd_damage.py`, 38 tests, passed with each of 3.5.37, 3.6.18 and 3.7.5 first on the PATH. That was before the [keepers](keepers.md). CI has Debian's 3.4.
