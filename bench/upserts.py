"""A change feed to every bucket of a table with a primary key, under dashboards that read what it changes.

At first two thirds of its rows are new, and the others replace recent ones. Its dates advance, so that the
dashboards' window stays as large however long it runs. In the last phase they all
replace rows from anywhere in five years. Every answer is checked: each key must be there once.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

import lab

DAYS, CUSTOMERS = 5 * 365, 1_000_003
FED_ROWS_A_DAY, RECENT_ROWS = 2_000_000, 4_000_000
FIRST_DAY = 19_000
TABLE = """CREATE TABLE shipments (customer BIGINT, id BIGINT, booked_on DATE, status TEXT, route TEXT,
    weight DOUBLE PRECISION, charge BIGINT, commit BIGINT, PRIMARY KEY (customer, id, booked_on))
    WITH (bucket_by = 'customer', buckets = {}, partition_by = 'booked_on')"""
DASHBOARD = """SELECT status, count(*), sum(id), max(commit), avg(weight) FROM shipments
    WHERE booked_on >= DATE '1970-01-01' + {} GROUP BY status"""
STATUSES = pa.array(["booked", "loaded", "at sea", "cleared", "delivered"])
ROUTES = pa.array([f"from port {n % 61} to port {n // 61}" for n in range(3000)])


def customer_of(ids):
    return ids * 7919 % CUSTOMERS


class Feed:
    def __init__(self, cluster, loaded: int):
        self.cluster, self.random = cluster, np.random.default_rng(1)
        self.rows_a_day = loaded // DAYS
        # By commit, how many rows the table has after it.
        self.sizes = [self.rows_a_day * DAYS]
        self.confirmed = 0
        self.is_over = threading.Event()

    def day_of(self, ids):
        fed = ids - self.sizes[0]
        return np.where(fed < 0, ids // self.rows_a_day, DAYS + fed // FED_ROWS_A_DAY)

    def first_id_of(self, day: int) -> int:
        return day * self.rows_a_day if day < DAYS else self.sizes[0] + (day - DAYS) * FED_ROWS_A_DAY

    def upsert(self, db, ids: np.ndarray, commit: int, mode: str = "upsert") -> None:
        days = FIRST_DAY + self.day_of(ids).astype(np.int32)
        draw = lambda count: self.random.integers(count, size=len(ids))
        columns = {"customer": customer_of(ids), "id": ids, "booked_on": pa.array(days, pa.date32())}
        columns |= {"status": STATUSES.take(draw(len(STATUSES))), "route": ROUTES.take(draw(len(ROUTES)))}
        columns |= {"weight": draw(40_000) / 10, "charge": draw(10**6), "commit": np.full(len(ids), commit)}
        rows, stream = pa.table(columns), pa.BufferOutputStream()
        with pa.ipc.new_stream(stream, rows.schema) as writer:
            writer.write_table(rows, max_chunksize=65_536)
        with db.cursor().copy(f"COPY shipments FROM STDIN (FORMAT arrow, MODE {mode})") as copy:
            copy.write(stream.getvalue().to_pybytes())

    def load(self, buckets: int) -> None:
        with self.cluster.connect() as db:
            db.execute("DROP TABLE IF EXISTS shipments")
            db.execute(TABLE.format(buckets))
            for first in range(0, self.sizes[0], 2_000_000):
                self.upsert(db, np.arange(first, min(first + 2_000_000, self.sizes[0])), 0, "insert")
            db.execute("VACUUM shipments")

    def commit(self, rows: int, is_old: bool) -> list[float]:
        seconds = []
        with self.cluster.connect() as db:
            while not self.is_over.is_set():
                began, size, new = time.monotonic(), self.sizes[-1], 0 if is_old else rows * 2 // 3
                oldest, end = (0, self.sizes[0]) if is_old else (max(0, size - RECENT_ROWS), size)
                ids = np.concatenate([np.arange(size, size + new), self.random.integers(oldest, end, rows - new)])
                # So that the newest commit shows in every dashboard.
                ids[-1] = size + new - 1
                self.sizes.append(size + new)
                self.upsert(db, ids, self.confirmed + 1)
                self.confirmed += 1
                seconds.append(time.monotonic() - began)
                self.is_over.wait(1 - seconds[-1])
        return seconds

    def ask(self, coordinator) -> list[float]:
        seconds = []
        with coordinator.connect() as db:
            for days in itertools.takewhile(lambda _: not self.is_over.is_set(), itertools.cycle([0, 1, 2])):
                began, confirmed = time.monotonic(), self.confirmed
                day = int(self.day_of(self.sizes[confirmed] - 1)) - days
                rows = db.execute(DASHBOARD.format(FIRST_DAY + day)).fetchall()
                seconds.append(time.monotonic() - began)
                seen = max(row[3] for row in rows)
                assert seen >= confirmed, "a stale answer"
                first, end = self.first_id_of(day), self.sizes[seen]
                assert sum(row[1] for row in rows) == end - first, "a row is missing, or is there twice"
                assert sum(row[2] for row in rows) == (first + end - 1) * (end - first) // 2, "a key is wrong"
                self.is_over.wait(1 - seconds[-1])
        return seconds

    def phase(self, name: str, rows: int, clients: int, duration_s: float, is_old: bool = False) -> dict:
        self.is_over.clear()
        began, before = time.monotonic(), lab.per_worker(self.cluster, "berth_process_cpu_seconds")
        with ThreadPoolExecutor(clients + 1) as pool:
            writer = pool.submit(self.commit, rows, is_old)
            asked = pool.map(self.ask, itertools.islice(itertools.cycle(self.cluster.coordinators), clients))
            time.sleep(duration_s)
            self.is_over.set()
            commits, queries = writer.result(), [*itertools.chain(*asked)] or [0]
        metrics = [
            "berth_process_cpu_seconds",
            "berth_process_resident_bytes",
            "berth_key_cache_bytes",
            "berth_segments",
        ]
        cpu_s, resident, keys, segments = lab.per_worker(self.cluster, *metrics)
        figures = {
            "phase": name,
            "rows a second": round(rows * len(commits) / (time.monotonic() - began)),
            "commit p95 ms": round(1000 * np.percentile(commits, 95)),
            "dashboard p95 ms": round(1000 * np.percentile(queries, 95)),
            "workers' CPU us a row": 1e6 * (cpu_s - before).sum() / (rows * len(commits)),
            "most resident MiB": round(resident.max() / 2**20),
            "most cached keys MiB": round(keys.max() / 2**20),
            "most segments": round(segments.max()),
        }
        print(*figures.values(), file=sys.stderr, flush=True)
        return figures


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--loaded", type=int, default=20_000_000, help="rows")
    parser.add_argument("--rows", type=int, default=200_000, help="in each commit, of which there is one a second")
    parser.add_argument("--old-rows", type=int, default=20_000, help="likewise, in the last phase")
    parser.add_argument("--clients", type=int, default=4, help="each sends a dashboard a second")
    parser.add_argument("--phases", type=int, default=5, help="before the last")
    parser.add_argument("--seconds", type=int, default=120, help="of each phase")
    parser.add_argument("--cache", default="256MiB", help="of each worker")
    options = parser.parse_args()
    with lab.cluster(options, workers=24, coordinators=1, settings=["threads=1", f"cache={options.cache}"]) as cluster:
        feed = Feed(cluster, options.loaded)
        feed.load(lab.buckets_for(cluster))
        phase = lambda name, rows, **more: feed.phase(name, rows, options.clients, options.seconds, **more)
        rows = [phase(f"recent keys, {number + 1}", options.rows) for number in range(options.phases)]
        rows.append(phase("old keys", options.old_rows, is_old=True))
    lab.report(options.out, "upserts", rows)
