"""600 workers on this host hold 5,000 tables, under queries and commits, while one of three zones loses its disks.

Most tables are an analyst's small CREATE TABLE AS. One in ten has 256 buckets, and one in 250 the full number, which
is 8,192. A few tables of each kind are far busier than the rest. It needs etcd.
"""

import functools
import itertools
import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg

import lab
from phases import Phases, kill
from programs import Cluster

SESSIONS, READERS, WRITERS = 24, 100, 23
# `berth up` deals the workers out to these in turn.
ZONES = 3
# Each commit gives this many rows of its table the next number.
CHANGED_ROWS = 8
COLUMNS = "id BIGINT PRIMARY KEY, own BIGINT, n BIGINT"


def rows_of(table: int) -> int:
    return 50_000 if table % 250 == 99 else 1000


def create(table: int, db: psycopg.Connection) -> None:
    rows = f"SELECT id, {table}::bigint AS own, 0::bigint AS n FROM generate_series(1::bigint, {rows_of(table)}) g(id)"
    if table % 10 == 9:
        layout = "WITH (bucket_by = 'id')" if table % 250 == 99 else ""
        db.execute(f"CREATE TABLE t{table} ({COLUMNS}) {layout}; INSERT INTO t{table} {rows}")
    else:
        db.execute(f"CREATE TABLE t{table} AS {rows}")


class Tables:
    def __init__(self, count: int):
        self.count, self.sent, self.confirmed = count, [0] * count, [0] * count
        self.weights = list(itertools.accumulate(1 / rank for rank in range(1, count + 1)))

    def for_each(self, cluster: Cluster, work: Callable[[int, psycopg.Connection], None]) -> None:
        def run(session: int) -> None:
            with cluster.coordinators[session % len(cluster.coordinators)].connect() as db:
                for table in left:
                    work(table, db)

        left = iter(range(self.count))
        with ThreadPoolExecutor(SESSIONS) as pool:
            list(pool.map(run, range(SESSIONS)))

    def draw(self, among: range) -> int:
        return random.choices(among, cum_weights=self.weights[: len(among)])[0]

    def change(self, writer: int, db: psycopg.Connection) -> None:
        """Each table has one writer."""
        table = self.draw(range(writer, self.count, WRITERS))
        self.sent[table] += 1
        changed = db.execute(f"UPDATE t{table} SET n = {self.sent[table]} WHERE id IN {(*range(1, CHANGED_ROWS + 1),)}")
        assert changed.rowcount == CHANGED_ROWS, table
        self.confirmed[table] = self.sent[table]

    def check(self, table: int, db: psycopg.Connection) -> None:
        """That it has all its rows, and all of one commit, which is no older than the query."""
        confirmed, rows = self.confirmed[table], rows_of(table)
        [(*totals, n)] = db.execute(f"SELECT count(*), sum(id), sum(own), sum(n), max(n) FROM t{table}")
        assert totals == [rows, rows * (rows + 1) // 2, rows * table, CHANGED_ROWS * n], table
        assert confirmed <= n <= self.sent[table], table


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--tables", type=int, default=5000)
    parser.add_argument("--rate", type=float, default=100, help="queries a second, beside a fifth as many commits")
    parser.add_argument("--seconds", type=float, default=30, help="of each phase that has no end of its own")
    options = parser.parse_args()
    tables, settings = Tables(options.tables), ["threads=1", "memory=256MiB", "cache=64MiB"]
    with lab.cluster(options, 600, 3, settings) as cluster, Phases(cluster, ["queries", "commits"]) as run:
        with run.phase("empty"):
            time.sleep(options.seconds / 3)
        with run.phase("create"):
            tables.for_each(cluster, create)
        with run.phase("read all"):
            tables.for_each(cluster, tables.check)
        with run.phase("idle"):
            time.sleep(options.seconds / 2)
        for _ in range(READERS):
            run.add_client(
                "queries", options.rate / READERS, lambda db: tables.check(tables.draw(range(tables.count)), db)
            )
        for writer in range(WRITERS):
            run.add_client("commits", options.rate / 5 / WRITERS, functools.partial(tables.change, writer))
        with run.phase("no fault"):
            time.sleep(options.seconds)
        lost = cluster.workers[::ZONES]
        with run.phase("zone lost"):
            kill(lost)
            for worker in lost:
                shutil.rmtree(str(worker.data_dir))
            time.sleep(options.seconds / 3)
        with run.phase("without it"):
            time.sleep(options.seconds)
        with run.phase("refill"):
            run.start_the_dead()
        with run.phase("after it"):
            time.sleep(options.seconds)
        run.stop_clients()
        with run.phase("read all, another zone down"):
            kill(run.cluster.workers[1::ZONES])
            tables.for_each(cluster, tables.check)
    lab.report(options.out, "lost_zone", run.rows())
    print(dict(run.errors))
