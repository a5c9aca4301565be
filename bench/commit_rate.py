"""One-row UPDATEs a second from 1, 16 and 128 writers on three coordinators, each to its own table.

It needs etcd and pgbench.
"""

import subprocess
import tempfile
from pathlib import Path

import numpy as np

import lab
from many_tables import create_tables, usage
from programs import Cluster

WRITERS_MAX = 128


def total(cluster: Cluster) -> int:
    with cluster.connect() as db:
        return sum(n for table in range(WRITERS_MAX) for (n,) in db.execute(f"SELECT n FROM own{table}"))


def measure(cluster: Cluster, writers: int, seconds: int) -> dict[str, float]:
    nodes = cluster.coordinators
    updates, version, before = total(cluster), nodes[0].metric("berth_version"), usage(cluster)
    with tempfile.TemporaryDirectory() as folder:
        runs = []
        for at, node in enumerate(nodes[:writers]):
            script, clients = Path(folder, f"script{at}"), len(range(at, writers, len(nodes)))
            script.write_text(f"\\set t :client_id * {len(nodes)} + {at}\nUPDATE own:t SET n = n + 1 WHERE id = 1;\n")
            flags = ["-n", "-l", f"--log-prefix={folder}/log", f"-f{script}", f"-c{clients}", f"-T{seconds}"]
            runs.append(subprocess.Popen(["pgbench", *flags, str(node.url)], stdout=subprocess.DEVNULL))
        assert not any([run.wait() for run in runs]), "an UPDATE failed"
        took_ms = [np.loadtxt(log, usecols=2, ndmin=1) / 1000 for log in Path(folder).glob("log*")]
    (_, coordinators_s, workers_s, _), count = usage(cluster) - before, sum(map(len, took_ms))
    assert total(cluster) == updates + count, "an UPDATE was lost, or made twice"
    return {
        "a second": count / seconds,
        "in a version": count / (nodes[0].metric("berth_version") - version),
        "p95: ms": np.percentile(np.concatenate(took_ms), 95),
        "least share of a coordinator": min(map(len, took_ms)) / count,
        "coordinators' CPU: ms each": 1000 * coordinators_s / count,
        "workers' CPU: ms each": 1000 * workers_s / count,
    }


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--tables", default="0,30,300,3000", help="idle ones beside them")
    parser.add_argument("--writers", default=f"1,16,{WRITERS_MAX}")
    parser.add_argument("--seconds", type=int, default=5)
    options, figures = parser.parse_args(), []
    with lab.cluster(options, 6, 3, ["threads=2", "memory=1GiB", "cache=256MiB"]) as cluster, cluster.connect() as db:
        for n in range(WRITERS_MAX):
            db.execute(f"""CREATE TABLE IF NOT EXISTS own{n} (id BIGINT PRIMARY KEY, n BIGINT) WITH (buckets = 16);
                           INSERT INTO own{n} VALUES (1, 0) ON CONFLICT DO NOTHING""")
        for tables in map(int, options.tables.split(",")):
            [(made,)] = db.execute(f"SELECT count(*) - {WRITERS_MAX} FROM pg_tables WHERE schemaname = 'public'")
            create_tables(cluster, range(made, tables), buckets=16, rows=1)
            for writers in map(int, options.writers.split(",")):
                figures.append({"idle tables": tables, "writers": writers} | measure(cluster, writers, options.seconds))
    lab.report(options.out, "commit_rate", figures)
