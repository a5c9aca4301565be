"""A workload on this host, from nothing to a report. Options that are not listed go to `berth-bench run`."""

import argparse
import contextlib
import json
import os
import re
import shutil
import sys
import time
import zlib
from pathlib import Path

import answers
import programs
import trino_cluster
from programs import BERTH, BERTH_BENCH, WORK, Cluster, berth_bench

# As many as 600 workers have of 8,192.
HISTORY_BUCKETS_A_WORKER = 14
TIGHT_CACHE_PART = 0.05
# With --cached, the workers' caches share this part of the host's memory.
AMPLE_CACHE_PART = 0.6
# A worker that uses less of a core than this has finished compacting.
IDLE_CORES = 0.1
SETTLE_TIMEOUT_S = 600


def arguments(workers: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=workers)
    parser.add_argument("--buckets", type=int, help="8192 for freight, 14 a worker for history, 64 for Trino")
    parser.add_argument("--no-build", action="store_true", help="use the binaries that are in target/release")
    return parser


def berth_arguments(workers: int, coordinators: int, workload: str) -> argparse.ArgumentParser:
    parser = arguments(workers)
    parser.add_argument("--workload", choices=["freight", "history"], default=workload)
    parser.add_argument("--coordinators", type=int, default=coordinators)
    parser.add_argument("--partitioned", action="store_true", help="partition the tables by time")
    parser.add_argument("--indexed", action="store_true", help="index the id of history's lookups")
    parser.add_argument("--keyed", action="store_true", help="history has a primary key, and its feed changes rows")
    parser.add_argument("--views", type=int, nargs="?", const=1000, help="declare history's views, or the first N")
    parser.add_argument("--streams", type=int, help="COPY statements at once for each table: 1, or 4 for history")
    parser.add_argument("--keep", action="store_true", help="keep the cluster's files: the next run loads nothing")
    parser.add_argument("--stay", action="store_true", help="as --keep, and leave the cluster running")
    return parser


def data_of(options: argparse.Namespace) -> list:
    buckets = options.buckets or (8192 if options.workload == "freight" else HISTORY_BUCKETS_A_WORKER * options.workers)
    data = ["--workload", options.workload, "--scale", options.scale, "--seed", options.seed, "--buckets", buckets]
    return data + ["--keyed"] * options.keyed


def layout_of(options: argparse.Namespace) -> list[str]:
    views = [f"--views={options.views}"] if options.views else []
    return ["--partitioned"] * options.partitioned + ["--indexed"] * options.indexed + views


def settle(cluster: Cluster) -> None:
    """Waits for the work that follows a load, which would otherwise be charged to the first queries."""
    cpu_s = lambda: sum(worker.metric("berth_process_cpu_seconds") for worker in cluster.workers)
    deadline = time.monotonic() + SETTLE_TIMEOUT_S
    while time.monotonic() < deadline:
        before_s = cpu_s()
        time.sleep(2)
        if cpu_s() - before_s < 2 * IDLE_CORES * len(cluster.workers):
            return
    print(f"the workers are still busy {SETTLE_TIMEOUT_S} s after the load", file=sys.stderr)


def stored_bytes(cluster: Cluster) -> int:
    total = 0
    for path in (path for worker in cluster.workers for path in Path(worker.data_dir).rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def load(cluster: Cluster, options: argparse.Namespace) -> dict[str, int]:
    streams = options.streams or (1 if options.workload == "freight" else 4)
    berth_bench("create", "--cluster", cluster.dir, *data_of(options), *layout_of(options))
    said = berth_bench("load", "--cluster", cluster.dir, *data_of(options), "--streams", streams)
    rows, seconds = map(float, re.search(r"(\d+) rows in ([\d.]+) s", said).groups())
    settle(cluster)
    return {"load_rows_per_s": round(rows / max(seconds, 0.01)), "stored_bytes": stored_bytes(cluster)}


@contextlib.contextmanager
def loaded_cluster(setup: str, options: argparse.Namespace):
    """The cluster, and the figures of its load. Each server has its own folder, since builds store rows differently."""
    key = [*data_of(options)[1::2], options.workers, options.coordinators, *(flag[2:] for flag in layout_of(options))]
    key += ["keyed"] * options.keyed
    folder = WORK / "-".join(map(str, [setup, *key, f"{zlib.crc32(bytes(BERTH)):08x}"]))
    figures = folder / "loaded.json"
    if not figures.exists():
        programs.down(folder)
        shutil.rmtree(folder, ignore_errors=True)
    try:
        cluster = programs.up(folder, "--workers", options.workers, "--coordinators", options.coordinators)
        if not figures.exists():
            figures.write_text(json.dumps(load(cluster, options)))
        yield cluster, json.loads(figures.read_text())
    finally:
        if not options.stay:
            programs.down(folder)
        if not (options.keep or options.stay):
            shutil.rmtree(folder, ignore_errors=True)


def on_berth(setup: str, parser: argparse.ArgumentParser, cache_bytes=None) -> None:
    """`cache_bytes` gives a worker's cache from the options and the bytes that all workers store."""
    options, traffic = parser.parse_known_args()
    if not options.no_build:
        programs.build(with_server=True)
    if options.workload == "freight":
        traffic += ["--answers", answers.kept(options.scale, options.seed)]
    with loaded_cluster(setup, options) as (cluster, figures):
        if cache_bytes:
            figures["cache_bytes"] = round(cache_bytes(options, figures["stored_bytes"]))
            programs.down(cluster.dir)
            programs.up(cluster.dir, "--worker-set", f"cache={figures['cache_bytes']}B")
        report = berth_bench("run", "--cluster", cluster.dir, *data_of(options), *traffic)
    print(report.rstrip(), *(f"{name}={value}" for name, value in figures.items()))


def small() -> None:
    on_berth("small", berth_arguments(workers=4, coordinators=1, workload="freight"))


def host() -> None:
    on_berth("host", berth_arguments(workers=600, coordinators=3, workload="freight"))


def tight() -> None:
    def cache_bytes(options: argparse.Namespace, stored_bytes: int) -> float:
        memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        return (
            AMPLE_CACHE_PART * memory_bytes if options.cached else TIGHT_CACHE_PART * stored_bytes
        ) / options.workers

    parser = berth_arguments(workers=4, coordinators=1, workload="history")
    parser.add_argument("--cached", action="store_true", help="give the caches 60%% of the host's memory instead")
    on_berth("tight", parser, cache_bytes)


def trino() -> None:
    options, traffic = arguments(workers=4).parse_known_args()
    if not options.no_build:
        programs.build(with_server=False)
    command = [BERTH_BENCH, "run", "--answers", answers.kept(options.scale, options.seed), *traffic]
    with answers.generated(options.scale, options.seed) as data:
        sys.exit(trino_cluster.run(WORK / "trino", data, options.workers, options.buckets or 64, command))
