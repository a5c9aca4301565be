"""A query that lacks memory is told why, once, and its work is not repeated in vain."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask, settings, wait_until

pytestmark = pytest.mark.without_history

# A recursion remembers all its rows, and cannot spill them.
REMEMBERING = """WITH RECURSIVE r (round, note) AS (
    SELECT 1, note FROM notes WHERE id <= {} UNION SELECT round + 1, note FROM r WHERE round < {}) SELECT count(*) FROM r"""
NOTES = "CREATE TABLE notes WITH (buckets = 2) AS SELECT id, repeat(md5(id::text), 10) AS note FROM generate_series(1, {}) id"


def first_try(cluster, db, query):
    """What `query` gives, but 57014 if any of its work is begun again."""
    retried = "SELECT 1 FROM system.instances JOIN system.queries ON id = query_id WHERE sql = %s AND cause <> 'first'"
    db.execute("SET statement_timeout = '10min'; SET berth.hedging = off")
    with ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(ask, db, query)
        try:
            wait_until(lambda: outcome.done() or cluster.sql(retried, [query]), "an end or a further try", 300)
        finally:
            db.cancel()
    return outcome.result()


def test_summaries_do_not_crowd_a_query_out(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=128MiB cache=128MiB threads=1"))
    with cluster.connect() as db:
        db.execute(NOTES.format(600_000))
        db.execute(
            "CREATE TABLE facts WITH (buckets = 2) AS SELECT n, n % 20000 AS k FROM generate_series(1, 1000000) n"
        )
        cluster.vacuum("facts")
        for n in range(40):
            db.execute(
                f"SELECT k, count(*), sum(n), min(n), max(n) FROM facts WHERE n % 100 <> {n} GROUP BY k"
            ).fetchall()
        db.execute("SET berth.query_memory = '128MB'")
        outcome = first_try(cluster, db, REMEMBERING.format(600_000, 3))
    assert outcome in ("53200", [(1_800_000,)])


def test_a_query_is_not_crowded_out_by_itself(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=256MiB cache=16MiB threads=1"))
    with cluster.connect() as db:
        db.execute("CREATE TABLE ids WITH (buckets = 6) AS SELECT generate_series(1::bigint, 1500000) AS id")
        query = "SELECT cardinality(mode() WITHIN GROUP (ORDER BY ARRAY[repeat(md5(id::text), 10)])) FROM ids"
        outcome = first_try(cluster, db, query)
    assert outcome in ("53200", [(1,)])


def test_one_long_text_in_a_joined_column(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=256MiB cache=16MiB threads=1"))
    layout = "bucket_by = 'account', buckets = 8, colocate_with = 'sales'"
    query = "SELECT left(remark, 2), count(*) FROM items JOIN heads USING (account, id) GROUP BY 1 ORDER BY 1"
    with cluster.connect() as db:
        db.execute(f"""
            CREATE TABLE heads (account INT, id BIGINT, remark TEXT, PRIMARY KEY (account, id)) WITH ({layout});
            CREATE TABLE items (account INT, id BIGINT, day DATE) WITH ({layout}, partition_by = 'day');
            INSERT INTO heads SELECT n % 1000, n, 'r' || n % 3 FROM generate_series(1, 800000) n;
            INSERT INTO items SELECT n % 1000, n, DATE '2021-01-01' + (n / 7 + k) % 1400
            FROM generate_series(1, 800000) n, generate_series(1, 4) k""")
        cluster.vacuum("heads, items")
        db.execute("UPDATE heads SET remark = repeat('r', 30000000) WHERE id = 1")
        db.execute("SET berth.query_memory = '256MB'; SET berth.query_cache = off")
        rows = db.execute(query).fetchall()
    assert rows == [("r0", 1_066_664), ("r1", 1_066_664), ("r2", 1_066_668), ("rr", 4)]


def test_a_query_that_is_kept_out_is_refused_in_time(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=256MiB threads=2"))
    cluster.sql(NOTES.format(300_000))
    cluster.sql("CREATE RESOURCE GROUP limited WITH (memory = '40%')")
    connect = lambda: cluster.connect(options="-c berth.resource_group=limited -c berth.query_cache=off")
    endless = "SELECT count(*) FROM notes a JOIN notes b ON a.id <= 100000 AND md5(a.note || b.note) = ''"
    query = REMEMBERING.format(60_000, 2)
    with connect() as holder, connect() as db, ThreadPoolExecutor(1) as pool:
        assert ask(db, query) == [(120_000,)]
        held = pool.submit(ask, holder, endless)
        try:
            wait_until(lambda: cluster.workers[0].metric("berth_query_memory_bytes") > 45 << 20, "it to take memory")
            db.execute("SET statement_timeout = '45s'")
            outcome = ask(db, query)
            assert not held.done()
        finally:
            holder.cancel()
    assert outcome in ("53000", [(120_000,)])
