# Where the time goes on 24 workers

[Monday](../bench/monday/README.md) at its real size: 270 million facts, and 24 workers with a core each and memory for half of what they store. [600 workers](where-the-time-goes.md) have a table of their own.

```sh
bench/run monday monday --rate 4 --warm-up 80 --duration 120 --timeline --with feed,jobs,analysts,faults --check 10
```

**The limit.** A mean page's windows have about 0.6 GB of narrow columns, which a core reads and sums in 90 ms. That is 4 ms of all 24 cores. With three round trips on one host, a page needs **about 5 ms.**

## Before: f411352e

Seed 4101, on 32 cores of a Xeon. Compilers ran beside it and took part of the workers' cores, so it is worse than a quiet host would be. fc8dd05a failed 59% of its pages on a quiet one. It is one run.

| At 4 pages a second | |
|---|---|
| Pages that failed; within 3 s | **267 of 517**; 28% |
| A page: typical; slowest 1% | infinite; infinite |
| Jobs; commits, p95 | given up; 1.1 s |
| Answers wrong, of those checked; undecided | 0 of 236; 10 |
| Workers' cores in use; coordinators' | 16.5; 0.4 |

| ms of 334 tiles that were answered | Typical | Slowest 1% |
|---|---|---|
| In all | 787 | 37,877 |
| Planning | 9 | 3 |
| Waiting for admission | 263 | 85 |
| Version and placement | 28 | 339 |
| Until half of a stage's workers had finished | 98 | 15,303 |
| From half to 90% | 237 | 12,870 |
| From 90% to the last | 150 | 9,272 |
| Workers' CPU | 112 | 9,417 |
| Attempts up to the 90%: computing; **waiting on the worker**; in messages | 7%; **90%**; 3% | 6%; **94%**; 0% |
| The last was last for: more rows; a wait on its worker; a retry or a hedge | 19%; 62%; 17% | 9%; 2%; **89%** |

No worker had over 15% of the tail. So it is neither the network nor one machine: attempts wait on workers that are busy with other work, and the slowest are run again.
The work goes first to what makes that a collapse, and then to what each row costs.
