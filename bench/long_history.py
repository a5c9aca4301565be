"""What a lookup by an index costs one worker as its history grows. It has 41 buckets, and a file for each bucket and day.

With fewer `--day-rows`, a constant column pads the rows, so that there are as many files on less disk.
"""

import argparse
import datetime
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import lab
from programs import Cluster
from setups import settle

BUCKETS, DAYS_A_COMMIT, FIRST_DAY = 41, 6, datetime.date(2022, 1, 1)
# As Arrow. A day with less would share its files with other days.
DAY_BYTES, ROW_BYTES = 47_000_000, 40
TABLE = f"""CREATE TABLE IF NOT EXISTS events (k INTEGER NOT NULL, day DATE NOT NULL, id BIGINT NOT NULL, a BIGINT, pad TEXT)
    WITH (bucket_by = 'k', buckets = {BUCKETS}, replicas = 1, partition_by = 'day', partition_interval = 'day',
          sort_by = 'day,id')"""
# With its only row.
Query = tuple[str, tuple[object, ...]]


def load(cluster: Cluster, days: int, day_rows: int) -> None:
    def insert(first: int) -> None:
        cluster.sql(f"""INSERT INTO events SELECT id / 3 % 41000, DATE '{FIRST_DAY}' + (id / {day_rows})::int, id, 1, '{pad}'
            FROM generate_series({first * day_rows}::bigint, {min(days, first + DAYS_A_COMMIT) * day_rows - 1}) ids(id)""")

    pad = "x" * max(0, DAY_BYTES // day_rows - ROW_BYTES)
    cluster.sql(TABLE)
    cluster.sql("CREATE INDEX IF NOT EXISTS by_id ON events (id)")
    if not cluster.sql("SELECT 1 FROM events LIMIT 1"):
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(insert, range(0, days, DAYS_A_COMMIT)))
        cluster.sql("VACUUM events")
    settle(cluster)
    while cluster.workers[0].metric("berth_index_pending_rows"):
        time.sleep(1)


def cost(cluster: Cluster, draw: Callable[[], Query], times: int) -> tuple[float, float]:
    """The worker's milliseconds of CPU and kilobytes read for a query."""
    [worker] = cluster.workers
    with cluster.connect() as db:
        read_bytes, before_s = worker.metric("berth_read_bytes_total"), worker.cpu_s()
        for sql, expected in (draw() for _ in range(times)):
            assert db.execute(sql).fetchall() == [expected], sql
        spent_s = worker.cpu_s() - before_s
    return 1000 * spent_s / times, (worker.metric("berth_read_bytes_total") - read_bytes) / times / 1000


def measure(cluster: Cluster, days: int, day_rows: int) -> dict[str, float]:
    def one_day() -> Query:
        return f"SELECT sum(a) FROM events WHERE day = '{FIRST_DAY + datetime.timedelta(days - 1)}'", (day_rows,)

    def one_key() -> Query:
        id = random.randrange(days * day_rows)
        return f"SELECT day FROM events WHERE id = {id}", (FIRST_DAY + datetime.timedelta(id // day_rows),)

    def many_keys() -> Query:
        ids = random.sample(range(days * day_rows), 100)
        return f"SELECT count(a), sum(id) FROM events WHERE id IN {tuple(ids)}", (100, sum(ids))

    runs = [run.stat().st_size for run in cluster.dir.rglob("*.run")]
    figures: dict[str, float] = {"rows": days * day_rows, "files": round(cluster.workers[0].metric("berth_segments"))}
    figures |= {"runs": len(runs), "index bytes a row": sum(runs) / (days * day_rows)}
    for name, draw, times in [("a day", one_day, 100), ("100 keys", many_keys, 30), ("1 key", one_key, 500)]:
        cost(cluster, draw, 3)
        figures[f"{name}: CPU ms"], figures[f"{name}: kB read"] = cost(cluster, draw, times)
    return figures


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--days", default="18,180,1824", help="of each history")
    parser.add_argument("--day-rows", type=int, default=1_107_000, help="1,824 days of the default take 12 GB")
    options, rows = parser.parse_args(), []
    for days in map(int, options.days.split(",")):
        own = argparse.Namespace(**vars(options) | {"dir": options.dir and options.dir / f"{days}-days"})
        with lab.cluster(own, 1, 1, ["threads=16", "memory=4GiB", "cache=2GiB"]) as cluster:
            load(cluster, days, options.day_rows)
            rows.append(measure(cluster, days, options.day_rows))
    lab.report(options.out, "long_history", rows)
