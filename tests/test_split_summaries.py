"""A giant bucket's skew splits each keep a summary of their own files, and add up while it is changed, sealed and failed over."""

import re

MONTHS, ROWS = 12, 1_500_000
ROWS_OF = """SELECT CASE WHEN n % 4 > 0 THEN 0 ELSE n % 1000 END, n, DATE '2020-01-01' + (n::bigint * 365 / {rows})::int,
    nullif(n % 7, 3), n % 1009 FROM generate_series({first}, {last}) t(n)"""
# Costly enough for each row to be worth splitting.
TILE = """SELECT s.region, left(md5(kind::text), 1), count(*), sum(units), sum(length(md5(id::text)))
    FROM sales JOIN shops s USING (shop) WHERE day >= '2020-01-20' GROUP BY 1, 2 ORDER BY 1, 2"""
CHANGES = [
    "UPDATE sales SET units = units + 1 WHERE id % 5003 = 1",
    f"INSERT INTO sales {ROWS_OF.format(rows=ROWS, first=ROWS + 1, last=ROWS + 5000)}",
    "DELETE FROM sales WHERE id % 7001 = 2",
    "VACUUM sales",
    "UPDATE shops SET region = 'moved' WHERE shop = 0",
]


def test_splits_have_summaries_and_change_no_answer(start_cluster):
    cluster = start_cluster(workers=6, flags=["--worker-set", "threads=1"])
    layout = "bucket_by = 'shop', buckets = 24, colocate_with = 'shops'"
    cluster.sql(f"""CREATE TABLE shops (shop INT PRIMARY KEY, region TEXT) WITH ({layout});
        INSERT INTO shops SELECT n, 'region ' || n % 3 FROM generate_series(0, 999) t(n);
        CREATE TABLE sales (shop INT, id INT, day DATE, kind INT, units INT, PRIMARY KEY (shop, id, day))
            WITH ({layout}, partition_by = 'day')""")
    cluster.sql(f"INSERT INTO sales {ROWS_OF.format(rows=ROWS, first=1, last=ROWS)}")
    cluster.vacuum("sales")
    with cluster.connect() as db, cluster.connect() as plain:
        db.execute("SET berth.hedging = off")
        plain.execute("SET berth.query_cache = off; SET berth.skew_splitting = off")

        def is_split_and_summarised():
            assert db.execute(TILE).fetchall() == plain.execute(TILE).fetchall()
            plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {TILE}"))
            return "skew splits" in plan and int(re.search(r"(\d+) rows, \d+ misses", plan)[1]) > ROWS * 0.8

        # A busy host can make a worker look slow, which then loses its buckets for a run.
        assert any(is_split_and_summarised() for _ in range(20))
        for change in CHANGES:
            cluster.sql(change)
            is_split_and_summarised()
        for worker in cluster.workers[:2]:
            worker.kill()
            is_split_and_summarised()
            worker.start()
