"""History's dashboards beside one role that crowds them: with ten trends, 300 connections, jobs or a bulk load.

The dashboards' answers are checked, and only the crowd may be refused as busy. Each worker gets one thread, so give it
a core for each and two more, as with `taskset -c 0-5`."""

import argparse
import contextlib
import re
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

import clones
import programs
import sides
from programs import BERTH, BERTH_BENCH, WORK, Cluster

WARM_UP_S = 3
RANKING = """SELECT city, sum(total), count(*) FROM orders WHERE placed_at >= '2025-09-01'
             GROUP BY 1 ORDER BY 2 DESC LIMIT 20"""
TREND = """SELECT date_trunc('month', placed_at), status, sum(total), avg(tax), count(DISTINCT city)
           FROM orders GROUP BY 1, 2"""
JOB = "BEGIN; CREATE TABLE copy_{client} AS SELECT * FROM orders WHERE placed_at >= '2026-12-01'; ROLLBACK"
# The statement, its clients, and whether they repeat it.
CROWDS = {
    "nothing": ("", 0, False),
    "trends": (TREND, 10, False),
    "flood": (RANKING, 300, True),
    "jobs": (JOB, 4, True),
}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="*", type=lambda path: Path(path).resolve(), default=[BERTH])
    parser.add_argument("--data", type=Path, default=WORK / "history", help="where history is loaded, once")
    parser.add_argument("--scale", type=float, default=0.3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=250, help="dashboards a second")
    parser.add_argument("--seconds", type=int, default=10, help="of each case")
    parser.add_argument("--beside", default="nothing,trends,flood,jobs,load")
    parser.add_argument("--no-trickle", action="store_true", help="commit nothing, where others keep the disk busy")
    parser.set_defaults(cores=2, cached=False, worker_set=["cache=400MiB", "memory=1GiB"])
    return parser.parse_args()


def ask(db: psycopg.Connection, sql: str, until: float) -> int:
    """At least once. Returns how many times."""
    with db:
        answers = 0
        while answers == 0 or time.monotonic() < until:
            with contextlib.suppress(psycopg.errors.InsufficientResources):
                db.execute(sql, prepare=False)
                answers += 1
    return answers


def crowd(cluster: Cluster, history: sides.History, binary: Path, name: str) -> list[Callable[[float], int]]:
    """Its clients, which are to be called with the time to stop at."""

    def load(until: float) -> int:
        files, loaded = sorted(history.files("orders").parent.glob("0*.parquet")), 0
        while loaded < len(files) and time.monotonic() < until:
            programs.berth(
                "load", "--url", cluster.coordinators[0].url, "--table", "loaded", files[loaded], binary=binary
            )
            loaded += 1
        return loaded

    def client(number: int) -> Callable[[float], int]:
        db = psycopg.connect(str(cluster.coordinators[0].url), user="analyst", password="analyst", autocommit=True)
        db.execute("SET berth.query_cache = off")
        return lambda until: ask(db, sql.format(client=number), until if repeats else 0)

    if name == "load":
        cluster.sql("CREATE TABLE IF NOT EXISTS loaded AS SELECT * FROM orders LIMIT 0")
        return [load]
    sql, clients, repeats = CROWDS[name]
    return [client(number) for number in range(clients)]


def measure(
    cluster: Cluster, history: sides.History, clients: list[Callable[[float], int]], options: argparse.Namespace
) -> str:
    traffic = ["--only", "market_breakdown,market_leaders", "--rate", options.rate, "--burst", 0]
    traffic += ["--warm-up", WARM_UP_S, "--duration", options.seconds] + ["--no-trickle"] * options.no_trickle
    command = [BERTH_BENCH, "run", "--cluster", cluster.dir, *history.flags, *traffic]
    with subprocess.Popen([*map(str, command)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        # The client computes its expected answers first.
        ended_before = cluster.coordinators[0].metric("berth_query_seconds_count")
        while (
            run.poll() is None
            and cluster.coordinators[0].metric("berth_query_seconds_count") < ended_before + WARM_UP_S * options.rate
        ):
            time.sleep(0.05)
        workers = [worker.pid for worker in cluster.workers if worker.pid]
        until, cpu_before_s = time.monotonic() + options.seconds, programs.cpu_s(workers)
        with ThreadPoolExecutor(len(clients) + 1) as pool:
            answers = pool.map(lambda client: client(until), clients)
            time.sleep(max(0, until - time.monotonic()))
            busy = (programs.cpu_s(workers) - cpu_before_s) / options.seconds / len(workers)
            output = run.communicate()[0]
    assert run.returncode == 0, output
    p95_ms = re.findall(r"recent_p95_ms=(\S+)", output)[-1]
    return f"p95 {p95_ms:>5} ms, workers {busy:4.0%} busy, {sum(answers)} statements of the crowd"


def main() -> None:
    options, folder = arguments(), WORK / "crowding"
    WORK.mkdir(parents=True, exist_ok=True)
    history = sides.History(options.data, options.scale, options.seed)
    loaded = clones.once(history.folder / "berth", lambda it: history.load_berth(it, options.binaries[0]))
    for binary in options.binaries:
        print(binary)
        try:
            cluster = sides.start_berth(loaded, folder, binary, options)
            cluster.sql("""CREATE USER analyst PASSWORD 'analyst'; GRANT SELECT ON orders TO analyst;
                           GRANT CREATE ON SCHEMA public TO analyst""")
            for name in options.beside.split(","):
                figures = measure(cluster, history, crowd(cluster, history, binary, name), options)
                print(f"  beside {name:8}{figures}", flush=True)
        finally:
            sides.stop_berth(folder, binary)
