"""What idle tables with rows cost two coordinators, while a small table gets four commits a second. It needs etcd."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import lab
import programs
from programs import Cluster

COLUMNS = "id BIGINT, day DATE, " + ", ".join(f"c{n} {'TEXT' if n % 2 else 'INTEGER'}" for n in range(10))
SESSIONS, COMMITS, COMMIT_EVERY_S = 8, 60, 0.25


def create_tables(cluster: Cluster, numbers: range, buckets: int, rows: int) -> None:
    def create(session: int) -> None:
        with cluster.coordinators[session % len(cluster.coordinators)].connect() as db:
            for n in numbers[session::SESSIONS]:
                db.execute(f"""CREATE TABLE idle{n} ({COLUMNS}) WITH (buckets = {buckets});
                               INSERT INTO idle{n} (id, c0) SELECT k, {n} FROM generate_series(1, {rows}) g(k)""")

    with ThreadPoolExecutor(SESSIONS) as pool:
        list(pool.map(create, range(SESSIONS)))


def usage(cluster: Cluster) -> np.ndarray:
    cpu_s = [sum(node.cpu_s() for node in nodes) for nodes in (cluster.coordinators, cluster.workers)]
    sent_bytes = sum(node.metric("berth_bytes_sent") for node in cluster.coordinators)
    return np.array([time.monotonic(), *cpu_s, sent_bytes / 1e6])


def measure(cluster: Cluster) -> dict[str, float]:
    took_s, before = [], usage(cluster)
    with cluster.coordinators[1].connect() as db:
        [(rows,)] = db.execute("SELECT count(*) FROM feed")
        for count in range(rows + 1, rows + COMMITS + 1):
            began = time.monotonic()
            db.execute("INSERT INTO feed VALUES (1)")
            took_s.append(time.monotonic() - began)
            assert db.execute("SELECT sum(n) FROM feed").fetchone() == (count,)
            time.sleep(max(0, began + COMMIT_EVERY_S - time.monotonic()))
    seconds, *used = usage(cluster) - before
    rates = zip(
        ["coordinators' cores", "workers' cores", "MB/s sent"], (np.array(used) / seconds).tolist(), strict=True
    )
    return dict(rates) | {f"commit p{p}: ms": 1000 * float(np.percentile(took_s, p)) for p in (50, 95)}


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--tables", default="0,50,500,5000")
    parser.add_argument("--buckets", type=int, default=16, help="of each table")
    parser.add_argument("--rows", type=int, default=16, help="of each table")
    options, figures = parser.parse_args(), []
    with lab.cluster(options, 12, 2, ["threads=1", "memory=1GiB", "cache=256MiB"]) as cluster:
        cluster.sql("CREATE TABLE IF NOT EXISTS feed (n BIGINT) WITH (buckets = 16)")
        for tables in map(int, options.tables.split(",")):
            [(made,)], began = (
                cluster.sql("SELECT count(*) - 1 FROM pg_tables WHERE schemaname = 'public'"),
                time.monotonic(),
            )
            create_tables(cluster, range(made, tables), options.buckets, options.rows)
            row = {"tables": tables, "made a second": (tables - made) / (time.monotonic() - began)}
            # Until the watermark has passed their rows.
            time.sleep(10)
            row |= measure(cluster)
            os.kill(cluster.coordinators[1].pid, signal.SIGKILL)
            time.sleep(0.5)
            began = time.monotonic()
            cluster.coordinators = programs.up(cluster.dir).coordinators
            figures.append(row | {"restart: s": time.monotonic() - began})
            print(figures[-1], flush=True)
            with cluster.coordinators[1].connect() as db:
                for n in range(0, tables, 50):
                    assert db.execute(f"SELECT coalesce(sum(c0), 0) FROM idle{n}").fetchone() == (n * options.rows,)
    lab.report(options.out, "many_tables", figures)
