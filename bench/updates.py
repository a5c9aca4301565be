"""What SQL's changes cost on an idle cluster: an UPDATE of one row by its key, and a DELETE of a hundredth of a table
beside a scan and a copy of it, with a primary key and without. The tables are checked after each.
"""

import time

import numpy as np

import lab
import upserts
from setups import settle

UPDATES = 200
SCAN = "SELECT min(customer), sum(id), max(booked_on), max(status), max(route), sum(weight), sum(charge) FROM {}"
KEYLESS = """CREATE TABLE keyless (customer BIGINT, id BIGINT, booked_on DATE, status TEXT, route TEXT,
    weight DOUBLE PRECISION, charge BIGINT, commit BIGINT)
    WITH (bucket_by = 'customer', buckets = {}, partition_by = 'booked_on')"""


def measure(cluster, name: str, statements: list[str]) -> dict:
    """The CPU time has the merges and seals that follow."""
    cpu_s = lambda: sum(node.metric("berth_process_cpu_seconds") for node in cluster.workers + cluster.coordinators)
    written = lambda: lab.per_worker(cluster, "berth_written_bytes_total").sum()
    before_s, before_bytes, seconds = cpu_s(), written(), []
    with cluster.connect() as db:
        db.execute("SET berth.query_cache = off")
        for statement in statements:
            began = time.monotonic()
            db.execute(statement)
            seconds.append(time.monotonic() - began)
    settle(cluster)
    return {
        "statement": name,
        "median ms": 1000 * np.median(seconds),
        "p95 ms": 1000 * np.percentile(seconds, 95),
        "CPU ms": 1000 * (cpu_s() - before_s) / len(statements),
        "written MB": (written() - before_bytes) / 1e6 / len(statements),
    }


def update_of(feed: upserts.Feed, id: int) -> str:
    day = f"DATE '1970-01-01' + {upserts.FIRST_DAY + id // feed.rows_a_day}"
    key = f"customer = {upserts.customer_of(id)} AND id = {id} AND booked_on = {day}"
    return f"UPDATE shipments SET commit = commit + 1 WHERE {key}"


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--loaded", type=int, default=20_000_000, help="rows")
    options = parser.parse_args()
    with lab.cluster(options, workers=24, coordinators=1, settings=["threads=1", "cache=256MiB"]) as cluster:
        feed, buckets = upserts.Feed(cluster, options.loaded), lab.buckets_for(cluster)
        feed.load(buckets)
        cluster.sql(KEYLESS.format(buckets))
        settle(cluster)
        copy = ["INSERT INTO keyless SELECT * FROM shipments", "VACUUM keyless"]
        rows = [measure(cluster, "copy the table, and seal the copy", ["; COMMIT; ".join(copy)])]
        rows.append(measure(cluster, "scan every column", [SCAN.format("shipments")]))
        updates = [update_of(feed, int(id)) for id in feed.random.integers(feed.sizes[0], size=UPDATES)]
        rows.append(measure(cluster, "update one row", updates))
        assert cluster.sql("SELECT sum(commit) FROM shipments") == [(UPDATES,)], "an update was lost"
        for table, name in [("shipments", "with a key"), ("keyless", "without")]:
            [kept] = cluster.sql(f"SELECT count(*), sum(id) FROM {table} WHERE charge % 100 <> 7")
            rows.append(measure(cluster, f"delete 1%, {name}", [f"DELETE FROM {table} WHERE charge % 100 = 7"]))
            assert cluster.sql(f"SELECT count(*), sum(id) FROM {table}") == [kept], "other rows were deleted"
    lab.report(options.out, "updates", rows)
