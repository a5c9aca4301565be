"""Dashboards over the newest rows, while a commit adds to nearly every bucket each second.

The freight workload commits 100 rows, which its dashboards skip. Here they read what is committed, and each query has a
new text. The last phase adds one slow reader, which keeps old versions alive. Every answer is checked.
"""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import lab

# Before the run, and of the part of that which a dashboard reads.
HISTORY_S, WINDOW_S = 200_000, (1000, 3000)
HISTORY_ROWS_A_SECOND = 100
COLUMNS = "device BIGINT, at BIGINT, kind INTEGER, site TEXT, reading DOUBLE PRECISION, cost DECIMAL(12, 2)"
ROWS = """INSERT INTO events SELECT n * 7919 % 1000003, {at}, n % 12, 'site ' || n % 40, n / 7, n % 10000
          FROM generate_series({first}::bigint, {last}) AS numbers(n)"""
DASHBOARD = "SELECT kind, count(*), max(at), sum(cost), avg(reading) FROM events WHERE at >= {} GROUP BY kind"


class Run:
    def __init__(self, cluster, commit_rows: int):
        self.cluster, self.commit_rows = cluster, commit_rows
        self.commits = 0
        self.is_over = threading.Event()

    def commit(self) -> list[float]:
        seconds = []
        with self.cluster.connect() as db:
            while not self.is_over.is_set():
                began, first = time.monotonic(), self.commits * self.commit_rows
                db.execute(ROWS.format(at=HISTORY_S + self.commits, first=first, last=first + self.commit_rows - 1))
                self.commits += 1
                seconds.append(time.monotonic() - began)
                self.is_over.wait(1 - seconds[-1])
        return seconds

    def ask(self, coordinator) -> list[float]:
        seconds = []
        with coordinator.connect() as db:
            while not self.is_over.is_set():
                began, confirmed, window_s = time.monotonic(), self.commits, random.randrange(*WINDOW_S)
                rows = db.execute(DASHBOARD.format(HISTORY_S - window_s)).fetchall()
                seconds.append(time.monotonic() - began)
                seen = max(row[2] for row in rows) + 1 - HISTORY_S
                assert seen >= confirmed, "a stale answer"
                assert sum(row[1] for row in rows) == window_s * HISTORY_ROWS_A_SECOND + seen * self.commit_rows
        return seconds

    def phase(self, name: str, clients: int, duration_s: int, has_commits: bool) -> dict:
        self.is_over.clear()
        before = lab.per_worker(self.cluster, "berth_process_cpu_seconds")
        with ThreadPoolExecutor(clients + 1) as pool:
            writer = pool.submit(self.commit if has_commits else lambda: [0.0])
            asked = pool.map(self.ask, itertools.islice(itertools.cycle(self.cluster.coordinators), clients))
            time.sleep(duration_s)
            self.is_over.set()
            seconds = np.concatenate(list(asked))
        cpu_s = (lab.per_worker(self.cluster, "berth_process_cpu_seconds") - before).sum()
        return {
            "phase": name,
            "queries a second": round(len(seconds) / duration_s),
            "p95 ms": round(1000 * np.percentile(seconds, 95), 1),
            "workers' CPU ms a query": 1000 * cpu_s / len(seconds),
            "commit p95 ms": round(1000 * np.percentile(writer.result(), 95)),
        }


def load(cluster, buckets: int) -> None:
    cluster.sql("DROP TABLE IF EXISTS events")
    cluster.sql(f"CREATE TABLE events ({COLUMNS}) WITH (buckets = {buckets}, sort_by = 'at')")
    last = HISTORY_S * HISTORY_ROWS_A_SECOND - 1
    cluster.sql(ROWS.format(at=f"n / {HISTORY_ROWS_A_SECOND}", first=0, last=last))


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--buckets", type=int, default=8192)
    parser.add_argument("--commit-rows", type=int, default=20_000)
    parser.add_argument("--clients", type=int, default=60)
    parser.add_argument("--seconds", type=int, default=20, help="of each phase")
    options = parser.parse_args()
    with lab.cluster(options, workers=24, coordinators=2) as cluster:
        load(cluster, options.buckets)
        run = Run(cluster, options.commit_rows)
        phase = lambda name, has_commits=True: run.phase(name, options.clients, options.seconds, has_commits)
        phase("warming up", has_commits=False)
        rows = [phase("no commits", has_commits=False), phase("commits")]
        with cluster.connect() as db:
            unread = db.cursor().stream("SELECT * FROM events WHERE at < 20000")
            next(unread)
            rows += [phase("and a slow reader"), phase("the same, later")]
            unread.close()
    lab.report(options.out, "ingest", rows)
