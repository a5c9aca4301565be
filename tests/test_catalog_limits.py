"""No role can make the catalog too large to tell the workers of."""

import pytest

from cluster import Cluster, ask, comes_true

TOO_LARGE = "54001"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1) as cluster:
        cluster.sql("CREATE USER ann PASSWORD 'p'; CREATE USER bob PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION ann")
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def ann(cluster):
    with cluster.connect(user="ann", password="p") as db:
        yield db


def test_a_definition_has_a_limit(ann):
    long = "x" * 5_000_000
    ann.execute("CREATE TEMP TABLE t (id INTEGER) WITH (buckets = 1)")
    ann.execute("ALTER TABLE t ADD fits TEXT DEFAULT repeat('x', 1000000)")
    statements = [
        "ALTER TABLE t ADD s TEXT DEFAULT repeat('x', 5000000)",
        f"ALTER TABLE t RENAME id TO {long}",
        f"ALTER TABLE t RENAME TO {long}",
        f"CREATE INDEX {long} ON t (id)",
        f"CREATE TEMP TABLE {long} (id INTEGER)",
        f"CREATE TEMP TABLE u ({long} INTEGER)",
        f"CREATE TEMP TABLE u (id INTEGER) WITH (colocate_with = '{long[:2000]}')",
        f"ALTER ROLE ann PASSWORD 'SCRAM-SHA-256$4096:{'A' * 4000}${'A' * 43}=:{'A' * 43}='",
    ]
    assert [ask(ann, sql) for sql in statements] == [TOO_LARGE] * len(statements)


def test_names_of_schemas_and_roles_have_a_limit(db):
    assert [ask(db, f"CREATE {what} {'x' * 2000}") for what in ("SCHEMA", "ROLE")] == [TOO_LARGE] * 2


def test_a_role_that_has_filled_its_room_keeps_no_other_from_working(cluster, ann):
    def fill(db, first):
        large = "CREATE TABLE ann.t{} (id INTEGER) WITH (buckets = 65536)"
        return next((n for n in range(first, first + 20) if ask(db, large.format(n)) == TOO_LARGE), None)

    # Tables that are not committed yet count, whichever session made them.
    with cluster.connect(user="ann", password="p") as other:
        other.execute("BEGIN")
        for n in range(100, 104):
            other.execute(f"CREATE TABLE ann.t{n} (id INTEGER) WITH (buckets = 65536)")
        assert fill(ann, 0) == 3
        other.execute("COMMIT")
    assert fill(ann, 3) == 3
    with cluster.connect(user="bob", password="p") as bob:
        bob.execute("CREATE TEMP TABLE t (id INTEGER); INSERT INTO t VALUES (1)")
    cluster.workers[0].restart()

    ann.execute("DROP TABLE ann.t0 PURGE")
    assert comes_true(lambda: fill(ann, 3) == 4, 60)
