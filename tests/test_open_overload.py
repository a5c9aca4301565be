"""Work that is still repeated in vain, or that passes its group's limits."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask, settings, wait_until
from known_bugs import expect, known_bug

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


@known_bug("a query that is alone on a worker is tried again, as if others had the memory that summaries have")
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
    expect(outcome not in ("57014", "53000"), outcome)
    assert outcome in ("53200", [(1_800_000,)])


@known_bug("a query that overgrows a worker by itself is tried again, as if others had the memory")
def test_a_query_is_not_crowded_out_by_itself(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=256MiB cache=16MiB threads=1"))
    with cluster.connect() as db:
        db.execute("CREATE TABLE ids WITH (buckets = 6) AS SELECT generate_series(1::bigint, 1500000) AS id")
        query = "SELECT cardinality(mode() WITHIN GROUP (ORDER BY ARRAY[repeat(md5(id::text), 10)])) FROM ids"
        outcome = first_try(cluster, db, query)
    expect(outcome not in ("57014", "53000"), outcome)
    assert outcome in ("53200", [(1,)])


@known_bug("a borrowed column's few texts are all copied for each row group, however long one of them is")
def test_one_long_text_in_a_borrowed_column(start_cluster):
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
        db.execute("SET berth.query_memory = '256MB'; SET berth.query_cache = off; SET berth.borrowed_columns = off")
        expected = db.execute(query).fetchall()
        db.execute("RESET berth.borrowed_columns")
        outcome = first_try(cluster, db, query)
    expect(outcome not in ("57014", "53000", "53200"), outcome)
    assert outcome == expected


def keyed_table(db, name):
    """Returns a query that rests on a proof that its `id` is unique."""
    db.execute(f"""
        CREATE TABLE {name} (account INT, id INT, PRIMARY KEY (account, id)) WITH (bucket_by = 'account', buckets = 2);
        INSERT INTO {name} SELECT n % 10, n FROM generate_series(1, 1000) n""")
    return f"SELECT count(DISTINCT id) FROM {name}"


@known_bug("a coordinator remembers the proofs of only 64 keys")
def test_each_of_many_keys_is_proved_once(start_cluster):
    cluster = start_cluster(workers=1)
    proofs = lambda: cluster.coordinators[0].metric("berth_key_proofs_total")
    with cluster.connect() as db:
        queries = [keyed_table(db, f"t{n}") for n in range(100)]
        db.execute("SET berth.proven_keys = always")
        assert [ask(db, query) for query in queries] == [[(1000,)]] * 100
        assert (first := proofs()) >= 100
        assert [ask(db, query) for query in queries] == [[(1000,)]] * 100
    expect(proofs() == first, proofs())


@known_bug("a proof runs in the default group, whatever the group of the query that began it")
def test_a_proof_counts_against_the_group_of_its_query(start_cluster):
    cluster = start_cluster(workers=1)
    (node,) = cluster.coordinators
    cpu_seconds = lambda group: node.metrics().get(f'berth_group_cpu_seconds_total{{group="{group}"}}', 0)
    with cluster.connect() as db:
        db.execute("CREATE RESOURCE GROUP limited WITH (concurrency = 1)")
        db.execute("SET berth.resource_group = 'limited'; SET berth.proven_keys = always")
        query = keyed_table(db, "orders")
        assert ask(db, query) == [(1000,)]
        assert node.metric("berth_key_proofs_total") > 0
    wait_until(lambda: cpu_seconds("limited") and not node.metric("berth_group_queries_running"), "all to be counted")
    expect(cpu_seconds("default") == 0, cpu_seconds("default"))


@known_bug("a query that others keep out of a worker's memory waits its 20 s twelve times")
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
    expect(outcome != "57014")
    assert outcome in ("53000", [(120_000,)])
