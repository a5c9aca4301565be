"""Proofs of keys are made once, a few at a time, and within the limits of the group whose query began them."""

import pytest

from cluster import ask, wait_until

pytestmark = pytest.mark.without_history
PROOFS = "berth_key_proofs_total"


def keyed_table(db, name, rows=1000):
    """Returns a query that rests on a proof that its `id` is unique."""
    db.execute(f"""
        CREATE TABLE {name} (account INT, id INT, PRIMARY KEY (account, id)) WITH (bucket_by = 'account', buckets = 2);
        INSERT INTO {name} SELECT n % 10, n FROM generate_series(1, {rows}) n""")
    return f"SELECT count(DISTINCT id) FROM {name}"


def test_each_of_many_keys_is_proved_once(start_cluster):
    cluster = start_cluster(workers=1)
    proofs = lambda: cluster.coordinators[0].metric(PROOFS)
    with cluster.connect() as db:
        queries = [keyed_table(db, f"t{n}") for n in range(100)]
        db.execute("SET berth.proven_keys = always")
        assert [ask(db, query) for query in queries] == [[(1000,)]] * 100
        assert (first := proofs()) >= 100
        assert [ask(db, query) for query in queries] == [[(1000,)]] * 100
    assert proofs() == first


def test_a_proof_counts_against_the_group_of_its_query(start_cluster):
    cluster = start_cluster(workers=1)
    (node,) = cluster.coordinators
    cpu_seconds = lambda group: node.metrics().get(f'berth_group_cpu_seconds_total{{group="{group}"}}', 0)
    with cluster.connect() as db:
        db.execute("CREATE RESOURCE GROUP limited WITH (concurrency = 1)")
        db.execute("SET berth.resource_group = 'limited'; SET berth.proven_keys = always")
        query = keyed_table(db, "orders")
        # An INSERT that reads no table passes its group.
        before = cpu_seconds("default")
        # The query itself has the only place.
        assert ask(db, query) == [(1000,)]
        assert node.metric(PROOFS) == 0
        db.execute("ALTER RESOURCE GROUP limited SET (concurrency = 2)")
        assert "Relies on a proof" in str(ask(db, f"EXPLAIN ANALYZE {query}"))
        assert node.metric(PROOFS) > 0
    wait_until(lambda: cpu_seconds("limited") and not node.metric("berth_group_queries_running"), "all to be counted")
    assert cpu_seconds("default") == before


def test_a_proof_ends_at_its_groups_cpu_time(start_cluster):
    cluster = start_cluster(workers=1)
    (node,) = cluster.coordinators
    with cluster.connect() as db:
        query = keyed_table(db, "orders", rows=3_000_000)
        db.execute("CREATE RESOURCE GROUP limited WITH (cpu_time = '1ms')")
        db.execute("SET berth.resource_group = 'limited'; SET berth.proven_keys = always")
        assert ask(db, query) == "57014"
    assert node.metric(PROOFS) > 0 and node.metric("berth_key_proof_tested_rows_total") == 0
