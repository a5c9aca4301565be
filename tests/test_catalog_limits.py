"""No role can make the catalog too large to tell the workers of."""

import pytest

from cluster import Cluster, ask, comes_true, memory_limit, settings, wait_until
from test_snapshots import as_of, take_automatic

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


def test_what_views_and_listings_copy_has_a_limit(ann):
    fits, long = "x" * 1024, "x" * 1025
    ann.execute(f"CREATE TEMP TABLE {fits} ({fits} INTEGER) WITH (buckets = 1); CREATE TEMP VIEW v AS TABLE {fits}")
    statements = [
        f"ALTER TABLE {fits} RENAME TO {long}",
        f"ALTER TABLE {fits} RENAME {fits} TO {long}",
        f"ALTER TABLE {fits} ADD {long} INTEGER",
        f"ALTER VIEW v RENAME TO {long}",
        f"CREATE TEMP TABLE u AS SELECT 1 AS {long}",
        f"CREATE TEMP VIEW w AS SELECT 1 AS {long}",
        f"CREATE OR REPLACE TEMP VIEW v AS SELECT *, 1 AS {long} FROM {fits}",
        f"CREATE INDEX ON {fits} ({', '.join([fits] * 33)})",
    ]
    assert [ask(ann, sql) for sql in statements] == [TOO_LARGE] * len(statements)
    ann.execute(f"CREATE INDEX ON {fits} ({fits}); CREATE INDEX ON {fits} ({fits})")
    assert ask(ann, f"SELECT length(indexname) <= 1024 FROM pg_indexes WHERE tablename = '{fits}'") == [(True,)] * 2


def test_names_of_schemas_and_roles_have_a_limit(db):
    assert [ask(db, f"CREATE {what} {'x' * 2000}") for what in ("SCHEMA", "ROLE")] == [TOO_LARGE] * 2
    assert ask(db, f"CREATE TABLE grouped (n INT) WITH (colocate_with = '{'x' * 2000}')") == TOO_LARGE


def test_the_summaries_of_columns_take_room(cluster):
    cluster.sql("CREATE USER wide PASSWORD 'p'")
    columns = ", ".join(f"c{n} INT" for n in range(1600))
    with cluster.connect(user="wide", password="p") as db:
        db.execute("BEGIN")
        made = (ask(db, f"CREATE TEMP TABLE t{n} ({columns}) WITH (buckets = 1)") for n in range(80))
        assert next(filter(None, made), None) == TOO_LARGE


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


def test_comments_on_schemas_take_room(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE USER eve PASSWORD 'p'; GRANT CREATE ON DATABASE berth TO eve")
    with cluster.connect(user="eve", password="p") as eve:
        # Of the role's 64 MiB, these leave less than 1.
        for n, buckets in enumerate([65536] * 7 + [32768, 16384, 8192]):
            eve.execute(f"CREATE TEMP TABLE t{n} (id INTEGER) WITH (buckets = {buckets})")
        assert ask(eve, "CREATE TEMP TABLE more (id INTEGER) WITH (buckets = 8192)") == TOO_LARGE
        schemas = (f"CREATE SCHEMA s{n}; COMMENT ON SCHEMA s{n} IS '{'x' * 16_000}'" for n in range(100))
        outcome = ask(eve, "; ".join(schemas))
    assert outcome == TOO_LARGE


def test_automatic_snapshots_give_way_to_a_role_that_refills_its_tables(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(coordinator="snapshot-every=1s"))
    cluster.sql("CREATE USER eve PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION eve")
    columns, tables = ", ".join(f"c{n} INT" for n in range(1600)), [f"eve.t{n}" for n in range(10)]

    def snapshots():
        return cluster.sql("SELECT count(*) FROM system.snapshots")

    with cluster.connect(user="eve", password="p") as eve:
        for table in tables:
            eve.execute(f"CREATE TABLE {table} ({columns}) WITH (buckets = 1)")
        # Each run leaves a sixth of the role's room to a snapshot.
        for run in range(9):
            eve.execute("; ".join(f"TRUNCATE {table}; INSERT INTO {table} (c0) VALUES ({run})" for table in tables))
            before = snapshots()
            wait_until(lambda before=before: snapshots() > before, "another snapshot")
    [coordinator] = cluster.coordinators
    wait_until(lambda: "snapshots are short of room" in coordinator.log.read_text(), "snapshots to give way")


@pytest.mark.parametrize("owner", ["eve", "admin"])
def test_refills_leave_a_truncated_table_its_automatic_snapshot(start_cluster, owner):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE USER eve PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION eve")
    columns, tables = ", ".join(f"c{n} INT" for n in range(400)), [f"eve.t{n}" for n in range(40)]
    login = {"user": "eve", "password": "p"} if owner == "eve" else {}
    with cluster.connect() as admin, cluster.connect(**login) as db:
        for table in tables:
            db.execute(f"CREATE TABLE {table} ({columns}) WITH (buckets = 1)")
        # It takes more room than all stale copies of any one of those, and is older than they.
        db.execute("CREATE TABLE eve.large (id INT) WITH (buckets = 32768); INSERT INTO eve.large VALUES (1)")
        first = take_automatic(admin)
        db.execute("TRUNCATE eve.large")
        for run in range(8):
            take_automatic(admin)
            db.execute("; ".join(f"TRUNCATE {table}; INSERT INTO {table} (c0) VALUES ({run})" for table in tables))
        [coordinator] = cluster.coordinators
        gave_way = comes_true(lambda: "short of room" in coordinator.log.read_text(), 60 if login else 3)
        assert as_of(admin, first, "TABLE eve.large") == [(1,)]
        # Admins have more room than that.
        assert gave_way == bool(login)


def test_a_refused_truncate_takes_no_room(cluster):
    cluster.sql("CREATE TABLE large (id INTEGER) WITH (buckets = 65536)")
    with cluster.connect(user="bob", password="p") as bob:
        bob.execute("BEGIN; CREATE TEMP TABLE t (id INTEGER) WITH (buckets = 1); SAVEPOINT s")
        for _ in range(40):
            assert ask(bob, "TRUNCATE large") == "42501"
            bob.execute("ROLLBACK TO s")
        cluster.sql("TRUNCATE large; DROP TABLE large PURGE")


@pytest.fixture
def small(tmp_path):
    """A coordinator that is killed if it takes over twice its memory, and a session of a role with no grant."""
    with Cluster(tmp_path, workers=1, flags=settings(coordinator="memory=512MiB threads=2")) as cluster:
        cluster.sql("CREATE USER eve PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION eve")
        with memory_limit(cluster.coordinators, 1024) as killed, cluster.connect(user="eve", password="p") as eve:
            yield cluster, eve
        assert not killed and not cluster.panics()


def test_no_grant_fills_a_coordinator(small):
    _, eve = small
    eve.execute("; ".join(f"CREATE TABLE eve.t{n} (id INTEGER) WITH (buckets = 1)" for n in range(300)))
    many = lambda name: ",".join([name] * 6000)
    assert ask(eve, f"GRANT SELECT ON {many('eve.t0')} TO {many('public')}") is None
    assert ask(eve, f"GRANT SELECT ON ALL TABLES IN SCHEMA {many('eve')} TO {many('public')}") is None
    assert ask(eve, f"REVOKE SELECT ON ALL TABLES IN SCHEMA eve FROM {'x' * 10_000_000}") == "53200"


def test_no_run_of_alterations_fills_a_coordinator(small):
    _, eve = small
    eve.execute("CREATE TEMP TABLE t (a INTEGER) WITH (buckets = 1)")
    columns = ", ".join(f"ADD c{n} TEXT DEFAULT repeat('x', 20000000)" for n in range(100))
    assert ask(eve, f"ALTER TABLE t {columns}") == TOO_LARGE

    eve.execute("ALTER TABLE t ADD s TEXT DEFAULT repeat('x', 3500000)")
    there_and_back = "ALTER TABLE t RENAME a TO b; ALTER TABLE t RENAME b TO a;"
    assert ask(eve, there_and_back * 500) in (TOO_LARGE, "53200")
    assert ask(eve, there_and_back) is None


@pytest.mark.parametrize("schema", ["pg_temp", "eve"])
def test_the_tables_of_one_role_do_not_count_against_the_plans_of_others(small, schema):
    cluster, eve = small
    cluster.sql('CREATE SCHEMA "Far away"; CREATE TABLE "Far away".t AS SELECT 1 AS id')
    for n in range(16):
        eve.execute(f'CREATE TABLE {schema}."Odd {n}" (id INTEGER) WITH (buckets = 1)')
        eve.execute(f"ALTER TABLE {schema}.\"Odd {n}\" ADD s TEXT DEFAULT repeat('x', 4000000)")
    assert cluster.sql('SELECT id FROM "Far away".t') == [(1,)]
    assert cluster.sql("SELECT count(*) FROM pg_class WHERE relname = 't'") == [(1,)]
