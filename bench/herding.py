"""Herding, on a running cluster: Berth's placement beside the naive ones.

burst          150 queries at once through 3 coordinators on 600 workers, and each worker's work
read_replicas  a bucket that becomes popular gains copies, and gives them up
latency        arrivals at a fixed rate on workers with a core each, and with one at a tenth of its speed
width          what using every worker costs a busy cluster, and gains an idle one
"""

import contextlib
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from typing import NamedTuple

import duckdb
import numpy as np

import lab

CLIENTS = 150
POLICIES = {
    "least loaded": {"replica_choice": "least_loaded", "read_replicas": "off", "skew_splitting": "off"},
    "random": {"replica_choice": "random", "read_replicas": "off", "skew_splitting": "off"},
    "tracked, no read replicas": {"read_replicas": "off"},
    "tracked": {},
}
CPU = "berth_instance_cpu_seconds_total"
ROWS = "berth_scanned_rows_total"
INSTANCES = "berth_instances_total"
PROCESS_CPU = "berth_process_cpu_seconds"
SCAN = "SELECT v % 16, count(*), sum(id), avg(v) FROM facts {where} GROUP BY 1"
ALL_BUCKETS = SCAN.format(where="")
random = np.random.default_rng(2)


def popular_keys(count: int = 3) -> list[int]:
    """Of a thousand keys, the n-th about 1/n as often as the first. None is the large bucket's key."""
    return sorted({int(1000 ** random.random()) for _ in range(count)})


def lookup(keys: list[int]) -> str:
    return SCAN.format(where=f"WHERE k IN ({', '.join(map(str, keys))})")


def at_once(queries: list[str]) -> list[tuple[float, str]]:
    return [(0.0, sql) for sql in queries]


class Work(NamedTuple):
    """What each worker did, and the seconds that each query took."""

    cpu_s: np.ndarray
    rows: np.ndarray
    instances: np.ndarray
    seconds: np.ndarray


def work_of(cluster, action) -> Work:
    before = lab.per_worker(cluster, CPU, ROWS, INSTANCES)
    seconds = action()
    return Work(*(lab.per_worker(cluster, CPU, ROWS, INSTANCES) - before), seconds)


def best_possible(reads: Counter, voters: dict[int, list[str]]) -> float:
    """A lower bound for the busiest worker: the reads of the most crowded set of buckets, over its voters."""
    reads, best = dict(reads), 0.0
    while reads:
        loads = Counter()
        for bucket, count in reads.items():
            loads.update(dict.fromkeys(voters[bucket], count))
        best = max(best, sum(reads.values()) / len(loads))
        lightest = min(loads, key=loads.get)
        reads = {bucket: count for bucket, count in reads.items() if lightest not in voters[bucket]}
    return float(np.ceil(best))


def busiest_over_mean(work: np.ndarray) -> float:
    return work.max() / work.mean()


def burst(cluster, clients, options) -> None:
    voters = defaultdict(list)
    for bucket, worker in cluster.sql("SELECT bucket, worker FROM system.replicas WHERE table_name = 'facts'"):
        voters[bucket].append(worker)
    lookups = [[popular_keys() for _ in range(CLIENTS)] for _ in range(options.rounds)]
    rows = []
    for name, settings in options.policies.items():
        clients.use(settings)
        clients.send(at_once([ALL_BUCKETS] * 100_000), 8)
        send = lambda: clients.send(at_once([ALL_BUCKETS] * CLIENTS))
        trials = [work_of(cluster, send) for _ in range(options.rounds)]
        trials.sort(key=lambda trial: busiest_over_mean(trial.rows))
        cpu, scanned, instances, seconds = trials[len(trials) // 2]
        copies, over_best = (round(cluster.coordinators[0].metric("berth_read_replicas")), [])
        for keys in lookups:
            runs = work_of(cluster, lambda: clients.send(at_once([lookup(each) for each in keys]))).instances
            reads = Counter(lab.bucket_of(np.concatenate(keys), len(voters)).tolist())
            over_best.append(runs.max() / best_possible(reads, voters))
        rows.append(
            {
                "policy": name,
                "busiest / mean, CPU": busiest_over_mean(cpu),
                "busiest / mean, rows": busiest_over_mean(scanned),
                "worst round": busiest_over_mean(trials[-1].rows),
                "instances a query": round(instances.sum() / CLIENTS),
                "read replicas": 0 if settings.get("read_replicas") == "off" else copies,
                "p95 s": np.percentile(seconds, 95),
                "popular buckets: busiest / best": float(np.mean(over_best)),
                "popular buckets, each round": over_best,
                "rows over mean": sorted((scanned / scanned.mean()).round(2).tolist(), reverse=True),
            }
        )
    lab.report(options.out, "herding-burst", rows, draw_burst)


def draw_burst(figure, rows: list[dict]) -> None:
    axes = figure.subplots()
    for row in rows:
        axes.plot(range(1, len(row["rows over mean"]) + 1), row["rows over mean"], label=row["policy"])
    axes.set(xlabel="workers, busiest first", ylabel="rows scanned over the mean", xscale="log")
    axes.set_title("150 scans at once, with one bucket at 50 times the rest")
    axes.legend()


def read_replicas(cluster, clients, options) -> None:
    rows, began = [], time.monotonic()
    for phase, settings, periods in [
        ("popular, read replicas off", {"read_replicas": "off"}, 2),
        ("idle", {}, 10),
        ("popular", {}, 6),
        ("idle", {}, 14),
    ]:
        clients.use(settings)
        queries = at_once([lookup([lab.HOT_KEY])] * 100_000)
        for _ in range(periods):
            idle = lambda: time.sleep(2) or []
            work = work_of(cluster, idle if phase == "idle" else lambda: clients.send(queries, 2))
            rows.append(
                {
                    "s": round(time.monotonic() - began),
                    "phase": phase,
                    "read replicas": round(cluster.coordinators[0].metric("berth_read_replicas")),
                    "workers used": int((work.instances > 0).sum()),
                    "queries a second": len(work.seconds) // 2,
                }
            )
    lab.report(options.out, "herding-read-replicas", rows, draw_read_replicas)


def draw_read_replicas(figure, rows: list[dict]) -> None:
    for axes, column in zip(figure.subplots(2, sharex=True), ["read replicas", "queries a second"]):
        axes.step([row["s"] for row in rows], [row[column] for row in rows])
        axes.set(xlabel="seconds (in the first busy period, read replicas are chosen but not used)", ylabel=column)
        axes.label_outer()


@contextlib.contextmanager
def slowed(pid: int):
    """Nine busy loops share its core."""
    spin = f"import os; os.sched_setaffinity(0, {os.sched_getaffinity(pid)})\nwhile True: pass"
    loops = [subprocess.Popen([sys.executable, "-c", spin]) for _ in range(9)]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def latency(cluster, clients, options) -> None:
    def mixed() -> str:
        return ALL_BUCKETS if random.random() < 0.3 else lookup(popular_keys())

    def arrivals(seconds: float) -> list[tuple[float, str]]:
        return [(due, mixed()) for due in np.sort(random.uniform(0, seconds, round(rate * seconds)))]

    clients.send(at_once([mixed() for _ in range(100_000)]), 3)
    rate = options.load * len(clients.send(at_once([mixed() for _ in range(100_000)]), 4)) / 4
    print(f"{rate:.0f} queries a second", flush=True)
    p95s_ms = defaultdict(list)
    # In turns, so that a disturbance of the host falls on all alike.
    for _ in range(options.rounds):
        schedule = arrivals(4)
        for name, settings in options.policies.items():
            clients.use(settings | {"hedging": options.hedging})
            for is_slow in (False, True):
                with slowed(options.slow_pid or cluster.workers[-1].pid) if is_slow else contextlib.nullcontext():
                    clients.send(arrivals(options.settle), options.settle)
                    p95s_ms[name, is_slow].append(round(1000 * np.percentile(clients.send(schedule, 6), 95)))
    rows = [
        {
            "policy": name,
            "p95 ms": round(np.median(p95s_ms[name, False])),
            "with a slow worker": round(np.median(p95s_ms[name, True])),
            "each round": " ".join(f"{a}/{b}" for a, b in zip(p95s_ms[name, False], p95s_ms[name, True])),
        }
        for name in options.policies
    ]
    lab.report(options.out, "herding-latency", rows, draw_latency)


def draw_latency(figure, rows: list[dict]) -> None:
    axes = figure.subplots()
    for shift, column in [(-0.2, "p95 ms"), (0.2, "with a slow worker")]:
        axes.bar_label(axes.bar(np.arange(len(rows)) + shift, [row[column] for row in rows], 0.4, label=column))
    axes.set(xticks=range(len(rows)), xticklabels=[row["policy"] for row in rows], ylabel="p95 (ms)", yscale="log")
    axes.legend()


def width(cluster, clients, options) -> None:
    heavy = "SELECT max(md5(CAST(id AS VARCHAR))) FROM facts"

    def alone_ms(sql: str) -> float:
        return 1000 * np.median([clients.send(at_once([sql]))[0] for _ in range(9)][3:])

    def spent() -> np.ndarray:
        workers = lab.per_worker(cluster, PROCESS_CPU, INSTANCES).sum(axis=1)
        return np.append(workers, sum(node.metric(PROCESS_CPU) for node in cluster.coordinators))

    def trial(setting: str) -> list[float]:
        clients.use({"width": setting})
        light_ms, heavy_ms = alone_ms(ALL_BUCKETS), alone_ms(heavy)
        before, began = spent(), time.monotonic()
        count = len(clients.send(at_once([ALL_BUCKETS] * 100_000), 5))
        rate = count / (time.monotonic() - began)
        return [light_ms, heavy_ms, rate, *((spent() - before) / count * [1000, 1, 1000])]

    settings = ["widest", "narrowest", "auto"]
    medians = np.median([[trial(setting) for setting in settings] for _ in range(options.rounds)], axis=0)
    columns = ["light alone, ms", "heavy alone, ms", "150 clients: a second"]
    columns += ["workers' CPU ms a query", "instances a query", "coordinators' CPU ms a query"]
    rows = [{"width": name} | dict(zip(columns, map(round, row))) for name, row in zip(settings, medians)]
    lab.report(options.out, f"width-{len(cluster.workers)}", rows)


def main() -> None:
    experiments = {experiment.__name__: experiment for experiment in (burst, read_replicas, latency, width)}
    parser = lab.arguments(__doc__)
    parser.add_argument("experiments", nargs="+", choices=experiments)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--load", type=float, default=0.6, help="latency: the part of the highest rate to send")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--settle", type=float, default=6, help="latency: seconds from a change until it is measured")
    parser.add_argument("--hedging", choices=["auto", "off"], default="auto")
    parser.add_argument("--slow-pid", type=int, help="latency with --url: a worker on this host, pinned to a core")
    options = parser.parse_args()
    if options.url and "latency" in options.experiments and not options.slow_pid:
        parser.error("latency needs --slow-pid with --url")
    options.policies = {name: settings for name, settings in POLICIES.items() if re.search(options.only, name)}
    with lab.cluster(options, 600 if "burst" in options.experiments else 12, coordinators=3) as cluster:
        if not (loaded := cluster.dir / "loaded").exists():
            db, buckets = duckdb.connect(), lab.buckets_for(cluster)
            rows = lab.keyed_rows(db, options.rows, buckets, "one key")
            lab.load(cluster, db, "facts", f"SELECT k, id, id * 7919 % 1000 AS v FROM {rows}", buckets, "facts")
            loaded.touch()
        clients = lab.Clients(cluster, CLIENTS)
        for name in options.experiments:
            clients.use({})
            experiments[name](cluster, clients, options)
