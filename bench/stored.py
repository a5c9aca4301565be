"""What it costs to load and keep TPC-H and the wide table, and how many bytes their queries read from a cold disk.

The goals are 0.8 million TPC-H rows a CPU second, 1.1 times the size of DuckDB's file, and 1.3 times the bytes that it reads.
BERTH_BENCH_DIR must be on a disk, and not in memory.
"""

import json
import os
import resource
import sys
import tempfile
import time
from pathlib import Path

import duckdb
import numpy as np

import analytics
import lab
import programs
import setups
import tpc
from comparison import difference_but_for_ties

REPLICAS = 3
SEAL_TIMEOUT_S = 300


def disk_bytes(pids) -> int:
    """What the processes have had the disk read."""
    lines = (line.split() for pid in pids for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return sum(int(count) for name, count in lines if name == "read_bytes:")


def evict(files) -> None:
    """From the kernel's cache."""
    for file in files:
        with open(file) as opened:
            os.fsync(opened.fileno())
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def files_of(cluster) -> list[Path]:
    return [file for node in cluster.workers for file in Path(node.data_dir).rglob("*") if file.is_file()]


def load(cluster, db, suite: str, files: list[Path], buckets: int) -> dict:
    """The CPU time is the client's, the coordinator's and the workers', until all is sealed."""
    client_s = lambda: sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    before_s, deadline = cluster.cpu_s() + client_s(), time.monotonic() + SEAL_TIMEOUT_S
    tpc.load(cluster, db, suite, files, buckets)
    committed_s = cluster.cpu_s() + client_s() - before_s
    while cluster.sql("SELECT sum(buckets_to_seal) FROM system.storage")[0][0] and time.monotonic() < deadline:
        time.sleep(1)
    setups.settle(cluster)
    sealed_s = cluster.cpu_s() + client_s() - before_s
    rows = sum(db.execute(f"SELECT count(*) FROM {file.stem}").fetchone()[0] for file in files)
    return {"M rows a CPU s, to the commit": rows / committed_s / 1e6, "with sealing": rows / sealed_s / 1e6}


def read_cold(sql: str, cluster, database: Path, config: dict) -> tuple[int, int]:
    """Berth's bytes and DuckDB's."""
    evict([database, *files_of(cluster)])
    pids = [node.pid for node in cluster.workers]
    before, own_before = disk_bytes(pids), disk_bytes(["self"])
    got, berth_bytes = cluster.sql(sql), disk_bytes(pids) - before
    with duckdb.connect(database, config=config) as db:
        db.execute("SET integer_division = true")
        if problem := difference_but_for_ties(db, sql, db.execute(sql).fetchall(), got):
            sys.exit(f"{sql}: {problem}")
    return berth_bytes, disk_bytes(["self"]) - own_before


def run_suite(suite: str, options, scratch: Path) -> dict:
    folder = analytics.generated_wide(options.scale) if suite == "wide" else tpc.generated(suite, options.scale)
    database, config = scratch / "duckdb", {"default_null_order": "nulls_last_on_asc_first_on_desc"}
    with programs.running(scratch / "berth", "--workers", options.workers or 4, "--worker-set=cache=1KiB") as cluster:
        with duckdb.connect(database, config=config) as db:
            figures = {"suite": suite} | load(cluster, db, suite, sorted(folder.glob("*.parquet")), options.buckets)
        sizes = sum(file.stat().st_size for file in files_of(cluster)) / REPLICAS, database.stat().st_size
        queries = json.loads((folder / "queries.json").read_text())
        cold = np.array([read_cold(sql, cluster, database, config) for sql in queries])
    figures |= {"MB a replica": sizes[0] / 1e6, "over DuckDB's file": sizes[0] / sizes[1]}
    ratios = cold[:, 0] / cold[:, 1]
    figures |= {"MB read cold": cold[:, 0].sum() / 1e6, "over DuckDB's": cold[:, 0].sum() / cold[:, 1].sum()}
    return figures | {"geometric mean": np.exp(np.log(ratios).mean()), "worst": ratios.max()}


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--suites", default="tpch,wide")
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--buckets", type=int, default=56)
    options, rows = parser.parse_args(), []
    programs.WORK.mkdir(parents=True, exist_ok=True)
    for suite in options.suites.split(","):
        with tempfile.TemporaryDirectory(dir=programs.WORK) as scratch:
            rows.append(run_suite(suite, options, Path(scratch)))
    lab.report(options.out, "stored", rows)
