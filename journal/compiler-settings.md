# What the compiler can give to whole pages

**Problem.** The release profile has no link-time optimisation (LTO), 16 codegen units, and the instructions of the first x86-64. A page's CPU is broad,
and much of it is [cold code](cold-code.md). We guessed that LTO and AVX2 would each give about a twentieth. **Neither did, and a profile gave a seventh.**

Each variant of 2b11adc4 ran on five cores of its own, beside the others, on a quiet AMD EPYC with 32. The cores changed places between the three runs.
The figures are CPU ms a page, of `bench/run monday --singly --no-pin --seed 921`, with 300 pages of `quick`, 200 unseen ones and 120 of `dense`. No checked answer was wrong.

| Variant | `quick` | `--mix unseen` | `dense` | A commit, mean of all nine | `shapes` | Binary, MiB | Build, CPU minutes |
|---|---|---|---|---|---|---|---|
| Release | 150, 155, 138 | 212, 229, 213 | 311, 357, 333 | 93 | 1 | 308 | 115 |
| `target-cpu=x86-64-v3` | 146, 157, 141 | 215, 222, 202 | 306, 344, 275 | 87 | 0.98 | 308 | 109 |
| Thin LTO, 4 units | 145, 145, 140 | 207, 211, 201 | 303, 359, 316 | 90 | 0.98 | 257 | 112 |
| **That, guided by a profile** | **127, 129, 121** | **178, 186, 181** | **278, 315, 287** | **80** | **0.82** | 223 | 127 and 92 |
| That, with `x86-64-v3` and the same profile | 145, 150, 134 | 217, 232, 211 | 348, 395, 360 | 83 | 0.93 | 229 | 127 and 96 |
| Fat LTO, 4 units | | | | | | | The last step was given up after 11 minutes |

`shapes` is the geometric mean over its 82 queries, at scale 0.05, from one run. With the profile its worst query took 1.05 times the release build's CPU.

**The profile** came from a small Monday mart with another seed, `forms`, TPC-H and TPC-DS. So Monday's figures are for SQL of a kind that it had seen.
`shapes` has other schemas and was left out, and it gained as much.

## What was chosen

`scripts/build-profiled` makes the fourth variant, and `scripts/package` packs that if it is given the file. It is not the default, since a package would then take hours on a small machine. The release profile is unchanged.

| Option | Why not |
|---|---|
| Thin LTO in the release profile | 3%, which is about the noise. Every test program would be optimised again as it is linked, and so would each small change |
| `x86-64-v3` | 1% in `quick` and 2% in `shapes`. Perhaps 7% in `dense`, but nearly all from one run. It needs a check at the start or a second package, and `cargo install` would not get it |
| The profile with `x86-64-v3` | Slower than either. We guess that the counts no longer fitted the hot loops, which were then compiled as cold. A profile taken with those instructions was not tried |
| A profile in the repository, for `cargo build` | The last row but one shows how easily one goes stale. It is also bound to one compiler |
| The profile in `scripts/build` and CI | Two cold builds for each change |

So **what `cargo install` and `cargo build --release` make is about a sixth slower than the profiled build,** and CI tests the former.

## Counting in processes that are killed

A process writes its counts when it exits, but planners are killed, and so is a node that takes over three seconds to stop. LLVM can instead keep the counters in a mapped file (`%c`, with `-runtime-counter-relocation`).
Such files lack the targets of indirect calls, and `llvm-profdata` calls them truncated unless both builds have `-disable-vp`. So no indirect call is made direct, which may leave a little to gain.

The variants above were built by the same flags and training, but from a trial's own script. The script itself took 33 minutes and 208 of CPU for c9a4d46e, on a busy host.
Its package answered a query, and its binary passed the tests of `tests/sql/test_rewrites.py`, `test_keys.py` and `test_summaries.py`. The whole suite has not run on it.

## Other workloads, beside 0.2.1

The aim is that no query takes a fifth more CPU than on 069de347, and no load a tenth. This is af413d87, in an incremental release build without a profile.
Both builds ran at once, with four workers each on five cores, and took each query in turn. The data is small, so most queries take a few milliseconds.

| Workload | Queries | CPU over 069de347's, geometric mean | Over a fifth more | A load's CPU, in each run |
|---|---|---|---|---|
| `forms`, 3 million rows | 135 | 0.95 | Three, by the choice of a zone with two workers. None with three workers | 0.93, 1.10 |
| `shapes`, scale 0.1 | 82 | 1.01 | None. With three workers, see below | 0.98, 0.85, 1.13, 1.05 |
| TPC-H, scale 1 | 22 | 0.95 | None | 1.23, 1.03 |
| TPC-DS, scale 1 | 99 | 0.94 | 37, and 61 once | 1.00, 1.27, 1.00 |
| The wide table, scale 1 | 35 | 0.96 | 34 | 0.96, 1.11 |
| `versus`, scale 0.1 | 17 | 0.99, of the mix | None | |

Loads ran one after the other, and the host's drift hides a tenth. **The aim for queries is missed,** by a millisecond or two each, and none of these was mended:

| Query | Ratio, in each run | Cause |
|---|---|---|
| `return_rate` | 1.18, 1.20, 1.38, 1.56 | The same plan runs in three instances and not one. It ends sooner |
| `daily_median` | 1.19, 1.25, 1.25, 1.19 | The same plan. Its scan takes 0.9 ms and not 0.6, and we do not know why |
| `too_hot` | 1.32, 1.23, 1.02 | As `return_rate`, in the run whose plan we read |
| TPC-DS 37 | 1.29, 1.21, 1.09 | A `key_bitmap` is made of all 1.4 million keys. The old plan first dropped those that could not match |
| The wide table's 34 | 1.34, 1.05 | A larger estimate chose a shuffle over a gather |

`best_in_category`, `retention` and `one_trade` each reached 1.20 to 1.25 once. Timing the builds one after the other on a busy host had been useless: it made 128 of the 135 forms seem slower.
