"""Loads history's wide rows, and copies them with INSERT ... SELECT, on clusters of one-core workers.

A load counts until its rows are sealed. A copy keeps its rows' buckets, or moves them to others. "Paced by CPU" is the
rate that the busiest worker's CPU time allows, which a shared host disturbs less than it does the clock. Every copy is
checked against its source."""

import argparse
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import lab
import programs
import setups
from programs import Cluster, berth_bench

BUCKETS = 64
KEYS = {"in place": "merchant_id", "moved": "order_id"}
CHECKSUM = "SELECT count(*), sum(order_id), sum(total), sum(length(city)), max(order_uuid) FROM {}"


def measured(cluster: Cluster, name: str, work: Callable[[], object]) -> dict[str, Any]:
    used = lambda: np.array(
        [programs.cpu_s([node.pid] if node.pid else []) for node in cluster.coordinators + cluster.workers]
    )
    before, began = used(), time.monotonic()
    work()
    seconds, (coordinator_s, *workers_s) = time.monotonic() - began, used() - before
    [(rows,)], cpu_s = cluster.sql("SELECT count(*) FROM orders") or [], coordinator_s + sum(workers_s)
    return {
        "write": name,
        "workers": len(cluster.workers),
        "rows a second": round(rows / seconds),
        "paced by CPU": round(rows / max(workers_s)),
        "rows a CPU second": round(rows / cpu_s),
        "coordinator's %": 100 * coordinator_s / cpu_s,
    }


def seal(cluster: Cluster, table: str) -> None:
    cluster.sql(f"VACUUM {table}")
    setups.settle(cluster)


def load(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    data = ["--cluster", cluster.dir, "--workload", "history", "--scale", options.scale, "--seed", options.seed]
    data += ["--buckets", options.buckets]
    berth_bench("create", *data, "--partitioned", "--indexed")

    def work() -> None:
        berth_bench("load", *data, "--streams", 2)
        seal(cluster, "orders")

    return measured(cluster, "load, sealed", work)


def copy(cluster: Cluster, way: str, options: argparse.Namespace) -> dict[str, Any]:
    layout = f"bucket_by = '{KEYS[way]}', buckets = {options.buckets}, replicas = {options.replicas}"
    with cluster.connect() as db:
        db.execute(f"SET statement_timeout = 0; SET berth.writes = {options.site}")
        db.execute(f"CREATE TABLE copied WITH ({layout}, sort_by = 'placed_at') AS SELECT * FROM orders LIMIT 0")

        def work() -> None:
            db.execute("INSERT INTO copied SELECT * FROM orders")
            if options.sealed:
                seal(cluster, "copied")

        figures = measured(cluster, way + ", sealed" * options.sealed, work)
        assert cluster.sql(CHECKSUM.format("copied")) == cluster.sql(CHECKSUM.format("orders"))
        db.execute("DROP TABLE copied PURGE")
    setups.settle(cluster)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workers", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--buckets", type=int, default=BUCKETS)
    parser.add_argument("--replicas", type=int, default=1, help="of the copies, so that all clusters do the same work")
    parser.add_argument("--site", choices=["auto", "coordinator"], default="auto", help="where copies are encoded")
    parser.add_argument("--sealed", action="store_true", help="a copy too counts until its rows are sealed")
    parser.add_argument("--rounds", type=int, default=3, help="of the copies")
    parser.add_argument("--out", type=Path, default=Path("."), help="the folder for the figures")
    options, rows = parser.parse_args(), []
    programs.WORK.mkdir(parents=True, exist_ok=True)
    flags = [
        "--coordinator-set=threads=2",
        *(f"--worker-set={it}" for it in ["threads=1", "memory=2GiB", "cache=1GiB"]),
    ]
    for workers in options.workers:
        with tempfile.TemporaryDirectory(dir=programs.WORK) as folder:
            with programs.running(Path(folder), "--workers", workers, *flags) as cluster:
                rows.append(load(cluster, options))
                rows += [copy(cluster, way, options) for _ in range(options.rounds) for way in KEYS]
    lab.report(options.out, "writes", sorted(rows, key=lambda row: row["write"]))
