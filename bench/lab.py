"""What the herding, skew and fan-out experiments share: a cluster, skewed tables, and many queries at once."""

import argparse
import contextlib
import importlib.util
import json
import os
import selectors
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import duckdb
import numpy as np
from psycopg import pq as libpq

import programs
from programs import Cluster, Node, berth

HOT_KEY = 0
SKEW = 50


def arguments(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--url", help="use a running cluster: its coordinators' URLs, with commas")
    parser.add_argument("--dir", type=Path, help="keep the cluster's files here, so that the next run loads nothing")
    parser.add_argument("--out", type=Path, default=Path("."), help="the folder for the plot and the figures")
    parser.add_argument("--only", default="", help="run only the cases whose name matches this pattern")
    return parser


def found_at(urls: list[str], folder: Path) -> Cluster:
    """HTTP ports must be as by default: 7400 on coordinators, and one below the node port on workers."""
    folder.mkdir(parents=True, exist_ok=True)
    running = Cluster(folder, [Node("coordinator", f"http://{urlsplit(url).hostname}:7400", url) for url in urls], [])
    for (address,) in running.sql("SELECT address FROM system.workers"):
        host, _, port = address.rpartition(":")
        running.workers.append(Node("worker", f"http://{host}:{int(port) - 1}"))
    return running


@contextlib.contextmanager
def cluster(options: argparse.Namespace, workers: int, coordinators: int, settings: list[str] | None = None):
    """Without `settings` of their own, workers that it starts have one thread each, and a core if the host has enough."""
    workers, folder = (options.workers or workers, options.dir or Path(tempfile.mkdtemp(prefix="berth-lab-")))
    is_pinned = not settings and workers < len(os.sched_getaffinity(0))
    is_new = not (folder / "cluster.json").exists()
    flags = [f"--worker-set={setting}" for setting in settings or ["threads=1"]]
    flags += ["--pin-workers"] * (is_new and is_pinned)
    try:
        if options.url:
            yield found_at(options.url.split(","), folder)
        else:
            with programs.running(folder, "--workers", workers, "--coordinators", coordinators, *flags) as running:
                yield running
    finally:
        if not options.dir:
            shutil.rmtree(folder)


def buckets_for(running: Cluster) -> int:
    """As many for each worker as 600 have of 8,192."""
    return round(len(running.workers) * 8192 / 600)


def bucket_of(keys: np.ndarray, buckets: int) -> np.ndarray:
    """The bucket hash of one BIGINT, as in crates/types/src/hash.rs."""
    value = keys.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    value ^= value >> np.uint64(31)
    return ((value >> np.uint64(32)) * np.uint64(buckets) >> np.uint64(32)).astype(np.int64)


def keyed_rows(db: duckdb.DuckDBPyConnection, rows: int, buckets: int, shape: str) -> str:
    """SQL for `id` and `k`, with about 100 rows a key. Unless `shape` is even, one bucket is 50 times the others' size."""
    hot_rows = 0 if shape == "even" else rows * (SKEW - 1) // (buckets + SKEW - 1)
    usual = f"SELECT id, CAST(hash(id) % {rows // 100} AS BIGINT) AS k FROM range({hot_rows}, {rows}) ids(id)"
    hot = np.array([HOT_KEY])
    if shape == "many keys":
        candidates = np.arange(hot_rows // 100 * buckets)
        hot = candidates[bucket_of(candidates, buckets) == bucket_of(hot, buckets)]
    db.execute("CREATE OR REPLACE TABLE hot AS SELECT unnest($1::BIGINT[]) AS k", [str(hot.tolist())])
    return f"""({usual} UNION ALL SELECT id, k FROM range({hot_rows}) ids(id)
                JOIN hot ON hot.rowid = CAST(hash(id) % {len(hot)} AS BIGINT))"""


def load(running: Cluster, db: duckdb.DuckDBPyConnection, name: str, query: str, buckets: int, group: str) -> None:
    """The rows of DuckDB's `query`, as a table of BIGINT columns that is bucketed by `k`."""
    definition = ", ".join(f"{column} BIGINT NOT NULL" for column in db.sql(query).columns)
    layout = f"bucket_by = 'k', buckets = {buckets}, replicas = 3, colocate_with = '{group}'"
    running.sql(f"DROP TABLE IF EXISTS {name}")
    running.sql(f"CREATE TABLE {name} ({definition}) WITH ({layout})")
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        db.execute(f"COPY ({query}) TO '{folder}/rows' (FORMAT parquet, FILE_SIZE_BYTES '32MB')")
        files, urls = list(Path(folder).glob("rows/*")), 4 * [node.url for node in running.coordinators]
        send = lambda part: berth("load", "--url", urls[part], "--table", name, *files[part :: len(urls)])
        list(pool.map(send, range(min(len(urls), len(files)))))


def per_worker(running: Cluster, *metrics: str) -> np.ndarray:
    """One row for each metric, and one column for each worker."""
    with ThreadPoolExecutor(8) as pool:
        samples = list(pool.map(lambda worker: worker.metrics(), running.workers))
    return np.array([[sample[metric] for sample in samples] for metric in metrics])


class Clients:
    """Connections dealt over the coordinators, and driven from one thread."""

    def __init__(self, running: Cluster, count: int):
        nodes = running.coordinators
        with ThreadPoolExecutor(8) as pool:
            self.connections = list(pool.map(lambda i: nodes[i % len(nodes)].connect(), range(count)))
        self.defaults: dict[str, str] = {}

    def use(self, settings: dict[str, str]) -> None:
        """Sets these, and puts back those that were set before."""
        for name in settings.keys() - self.defaults.keys():
            self.defaults[name] = self.connections[0].execute(f"SHOW berth.{name}").fetchone()[0]
        for connection in self.connections:
            for name, value in (self.defaults | settings).items():
                connection.execute(f"SET berth.{name} = '{value}'")

    def send(self, schedule: list[tuple[float | None, str]], for_s: float = float("inf"), check=None) -> np.ndarray:
        """Sends each query when it is due and a connection is free, and returns the seconds from due to
        answered. It sends nothing after `for_s`, so the times of a cluster that has fallen behind are a floor.
        A query without a time is due when it is sent. `check` gets each query and its result."""
        idle, waiting, seconds = ([c.pgconn for c in self.connections], selectors.DefaultSelector(), [])
        began, pending = time.monotonic(), schedule[::-1]
        while pending or waiting.get_map():
            now = time.monotonic() - began
            if now > for_s:
                pending.clear()
            while pending and idle and (pending[-1][0] or 0) <= now:
                (due, sql), connection = pending.pop(), idle.pop(0)
                connection.send_query(sql.encode())
                waiting.register(
                    connection.socket, selectors.EVENT_READ, (connection, now if due is None else due, sql)
                )
            for key, _ in waiting.select(max(pending[-1][0] - now, 0) if pending and idle else 0.1):
                connection, due, sql = key.data
                connection.consume_input()
                if not connection.is_busy():
                    while (result := connection.get_result()) is not None:
                        assert result.status == libpq.ExecStatus.TUPLES_OK, result.error_message.decode()
                        if check:
                            check(sql, result)
                    seconds.append(time.monotonic() - began - due)
                    waiting.unregister(key.fd)
                    idle.append(connection)
        return np.array(seconds)


def timed(run, rounds: int, cpu_s) -> tuple[float, float, object]:
    """The median seconds and CPU seconds after a first run, and the last answer."""
    answer, figures = run(), []
    for _ in range(rounds):
        cpu_before, began = cpu_s(), time.monotonic()
        answer = run()
        figures.append((time.monotonic() - began, cpu_s() - cpu_before))
    return *np.median(figures, axis=0), answer


def report(out: Path, name: str, rows: list[dict], draw=None) -> None:
    """Prints the rows as a table, and saves them, and their plot if matplotlib is there. Lists are not printed."""
    columns = [column for column, value in rows[0].items() if not isinstance(value, list)]
    print(f"\n| {' | '.join(columns)} |\n|{'---|' * len(columns)}")
    for row in rows:
        cells = (f"{row[c]:.2f}" if isinstance(row[c], float) else str(row[c]) for c in columns)
        print(f"| {' | '.join(cells)} |", flush=True)
    out.mkdir(parents=True, exist_ok=True)
    (out / f"{name}.json").write_text(json.dumps(rows) + "\n")
    if draw and importlib.util.find_spec("matplotlib"):
        from matplotlib.figure import Figure

        figure = Figure(figsize=(8, 5), layout="constrained")
        draw(figure, rows)
        figure.savefig(out / f"{name}.png", dpi=110)
