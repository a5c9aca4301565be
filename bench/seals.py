"""What sealing and starting cost one worker at 1, 10 and 100 times the data.

deleted   the seal of one new row, in a bucket of which one row in 14 is deleted: too few for a file to be rewritten
start     a start with nothing in the kernel's cache, among small tables whose sealed files lie in packs
giant     the seal of one bucket's load, which came in one commit
"""

import os
import re
import signal
import tempfile
import time
from pathlib import Path

import lab
import programs
import stored
from programs import Cluster
from setups import settle

COMMIT_ROWS, DELETED_ONE_IN = 9_800_000, 14
BUCKETS, FILE_ROWS = 750, 1000
FLAGS = ["--workers=1", "--coordinators=1", "--coordinator-set=seal-after=1s", "--coordinator-set=memory=4GiB"]
FLAGS += [f"--worker-set={setting}" for setting in ["threads=8", "memory=4GiB", "cache=4GiB"]]
Figures = dict[str, float]


def await_seals(cluster: Cluster, count: float) -> None:
    """Until the worker has installed more than `count`, and no more are due."""
    [worker] = cluster.workers
    backlog = "SELECT sum(tail_bytes) + sum(buckets_to_seal) FROM system.storage"
    while worker.metric("berth_seals_total") <= count or cluster.sql(backlog) != [(0,)]:
        time.sleep(0.1)


def change(cluster: Cluster, statement: str) -> None:
    count = cluster.workers[0].metric("berth_seals_total")
    cluster.sql(statement)
    await_seals(cluster, count)


def restart(cluster: Cluster) -> tuple[Cluster, Figures]:
    pid = cluster.workers[0].pid
    assert pid
    os.kill(pid, signal.SIGKILL)
    time.sleep(2)
    stored.evict(stored.files_of(cluster))
    began = time.monotonic()
    cluster = programs.up(cluster.dir)
    start_s, status = time.monotonic() - began, Path(f"/proc/{cluster.workers[0].pid}/status").read_text()
    return cluster, {"cold start s": start_s, "MiB then": int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) >> 10}


def deleted(cluster: Cluster, times: int) -> Figures:
    rows, [worker] = 2_000_000 * times, cluster.workers
    commits = [f"generate_series({at}, {min(rows, at + COMMIT_ROWS) - 1}" for at in range(0, rows, COMMIT_ROWS)]
    cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY) WITH (buckets = 1, replicas = 1)")
    for series in commits:
        change(cluster, f"INSERT INTO t SELECT * FROM {series})")
    count = worker.metric("berth_seals_total")
    with cluster.connect() as db, db.cursor().copy("COPY t FROM STDIN WITH (MODE delete)") as copy:
        for at in range(0, rows, COMMIT_ROWS):
            copy.write("".join(f"{id}\n" for id in range(at, min(rows, at + COMMIT_ROWS), DELETED_ONE_IN)))
    await_seals(cluster, count)
    settle(cluster)
    written = []
    for id in range(-5, 0):
        before = worker.metric("berth_written_bytes_total")
        change(cluster, f"INSERT INTO t VALUES ({id})")
        written.append(round(worker.metric("berth_written_bytes_total") - before))
    gone = range(0, rows, DELETED_ONE_IN)
    cluster, start = restart(cluster)
    figures = {"deleted": len(gone), "least bytes": min(written), "most bytes": max(written)} | start
    expected = (rows - len(gone), rows * (rows - 1) // 2 - sum(gone))
    for scan in "first", "second":
        before_s = cluster.workers[0].cpu_s()
        assert cluster.sql("SELECT count(*), sum(id) FROM t WHERE id >= 0") == [expected]
        figures[f"{scan} scan's CPU s"] = cluster.workers[0].cpu_s() - before_s
    return figures


def start(cluster: Cluster, times: int) -> Figures:
    rows = BUCKETS * FILE_ROWS
    for table in range(times):
        cluster.sql(f"CREATE TABLE t{table} (id BIGINT, a FLOAT, b FLOAT) WITH (buckets = {BUCKETS}, replicas = 1)")
        cluster.sql(f"INSERT INTO t{table} SELECT id, sin(id), cos(id) FROM generate_series(1, {rows}) ids(id)")
    await_seals(cluster, 0)
    [worker], pack_bytes = cluster.workers, None
    while pack_bytes != (pack_bytes := worker.metric("berth_pack_bytes")):
        time.sleep(10)
    cluster, figures = restart(cluster)
    for table in range(times):
        assert cluster.sql(f"SELECT sum(id) FROM t{table}") == [(rows * (rows + 1) // 2,)]
    return {"segments": round(cluster.workers[0].metric("berth_segments"))} | figures


def giant(cluster: Cluster, times: int) -> Figures:
    rows, [worker] = 200_000 * times, cluster.workers
    cluster.sql("""CREATE TABLE t (id BIGINT, day DATE, customer BIGINT, amount BIGINT, note TEXT)
        WITH (buckets = 1, replicas = 1, partition_by = 'day', sort_by = 'customer')""")
    cluster.sql(f"""INSERT INTO t SELECT id, DATE '2025-01-01' + (id % 365)::int, id * id % 100003 % (id % 977 + 1), id % 1000,
        'a note of some length, number ' || id % 5000 FROM generate_series(1::bigint, {rows}) ids(id)""")
    began, before_s = time.monotonic(), worker.cpu_s()
    await_seals(cluster, 0)
    figures = {"rows": rows, "seal s": time.monotonic() - began, "CPU s": worker.cpu_s() - before_s}
    assert cluster.sql("SELECT count(*), sum(id) FROM t") == [(rows, rows * (rows + 1) // 2)]
    return figures


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--times", default="1,10,100")
    options = parser.parse_args()
    for case in deleted, start, giant:
        if re.search(options.only, case.__name__):
            rows = []
            for times in map(int, options.times.split(",")):
                with (
                    tempfile.TemporaryDirectory(dir=options.dir) as folder,
                    programs.running(Path(folder), *FLAGS) as cluster,
                ):
                    rows.append(case(cluster, times))
            lab.report(options.out, f"seals_{case.__name__}", rows)
