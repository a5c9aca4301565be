# Measurements of earlier builds

[One host](one-host.md) and [the fleet](fleet.md) keep the latest figures of each kind. These are the ones that they replaced, with the same
workload and, unless it says otherwise, the same set-up. One host has 32 cores, and a figure with a range is the median of three runs.

## `3a07204` against `0a97576`, on one host

They took turns with the baseline, under 150 waiting clients on 600 workers. In the last round, when the host was quiet, `0a97576` answered 4% more, which is within the noise.

| | Queries a second | CPU ms a query | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|---|---|
| `0a97576` | 418 (412-463) | 65 (59-65) | 0.45 s (0.41-0.46) | 0.63 s (0.59-0.63) | 1.3 s (1.2-1.3) |
| `3a07204` | 366 (348-447) | 73 (62-76) | 0.51 s (0.43-0.53) | 0.71 s (0.62-0.74) | 1.5 s (1.3-2.2) |

The gain was under [commits to every bucket](wide-commits.md), on 24 workers with 60 clients:

| | Queries a second: `0a97576` | `3a07204` | p95: `0a97576` | `3a07204` |
|---|---|---|---|---|
| No commits | 1,417 (1,174-1,522) | 1,465 (1,235-1,557) | 77 ms (72-96) | 75 ms (70-92) |
| Commits | **1,072** (951-1,118) | 841 (759-852) | 116 ms (107-124) | 160 ms (152-162) |
| And one slow reader | **842** (802-848) | 433 (372-488) | 158 ms (151-158) | 293 ms (259-312) |
| The same, 8 s later | **757** (722-792) | 295 (286-317) | 165 ms (161-166) | 321 ms (263-342) |

## Under stress, on one host

On an Intel Xeon host, `5dc315b` kept up 480 arrivals a second on 600 workers, and broke the target at 680 with a `network` p95 of **9.8 s**.
Through the faults at 392 a second, its `network` p95 was up to 0.63 s.

On AMD EPYC at 327 arrivals a second, one run of `1b83fc1` gave the following. In brackets is the same run of `9779586`, on the host of the sweep.

| Fault | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|
| The busiest worker is killed | 0.11 s (0.17) | 0.18 s (0.24) | 0.3 s (0.4) |
| The busiest worker is paused | 0.12 s (0.17) | 0.29 s (0.31) | 0.5 s (0.6) |
| The busiest worker is cut off | 0.08 s (0.16) | 0.22 s (0.30) | 0.5 s (0.7) |
| A coordinator is killed | 0.09 s (0.09) | 0.15 s (0.16) | 0.3 s (0.5) |

## On 600 separate machines

Only `5d2ba93`, with the changes to patience and memory that followed it, has run on 600 machines of one core and 4 GiB. It is from before
[pacing](queueing.md) and [our own operators](own-operators.md). Two to five workers were cut off from many of their peers
throughout, which was not our doing. No answer was wrong.

| Traffic | Queries a second | p95 `account` | p95 `network` | p95 `adhoc` | Failed |
|---|---|---|---|---|---|
| 150 waiting clients | 458 | 0.34 s | 0.63 s | 18 s | 2 ad hoc shuffles (`58000`) |
| 100 a second | 111 | 0.15 s | 0.20 s | 3.3 s | 0 |
| 600, the highest tried, for 30 s | 605 | 0.48 s | 1.7 s | 20 s | 0 |
| 420, in the windows of the four faults | 434 | 0.40 s | 0.84 s | 12 s | 0 |

The machines and the network differ too, so not all of the gain since then is Berth's.
