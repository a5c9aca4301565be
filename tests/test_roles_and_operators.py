"""What a role stores or once was gives it nothing, when an operator dumps, reads a backup or takes its rights away."""

import concurrent.futures
import runpy
import time

import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi as flight

from cluster import ROOT, Cluster, ask
from test_roles import log_in, post

read_backup = runpy.run_path(str(ROOT / "scripts/read-backup"))["connect"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, coordinators=2) as cluster:
        cluster.sql("CREATE USER ann PASSWORD 'ann-secret'")
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def ann(cluster):
    cluster.sql("CREATE SCHEMA AUTHORIZATION ann")
    with log_in(cluster, "ann") as db:
        yield db
    cluster.sql("DROP SCHEMA ann CASCADE")


def test_psql_finds_no_variable_in_a_default(ann):
    ann.execute(r"CREATE TABLE ann.t (x TEXT[] DEFAULT (ARRAY['a'])[1:e'1\';'::char(1)::int])")
    shown = ask(ann, "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef")
    assert shown == [("(ARRAY['a'::text])[1 : ('1'';'::bpchar::character(1)::integer)]",)]


def test_a_name_that_gains_its_schema_is_not_joined_to_its_neighbours(ann):
    ann.execute('SET search_path = ann; CREATE TABLE t (n INT); CREATE VIEW v AS SELECT n FROM"t"x; RESET search_path')
    assert ask(ann, "SELECT pg_get_viewdef('ann.v')") == [("SELECT x.n\nFROM ann.t AS x;",)]


@pytest.mark.parametrize(
    "sql, code",
    [
        ('CREATE INDEX "a\0" ON ann.t (x)', "42939"),
        ('DROP TABLE ann.t; UNDROP TABLE ann.t AS "secret\0"', "42939"),
        ('DROP TABLE ann.t; UNDROP TABLE ann.t AS "a\1"', "42939"),
        ("CREATE TABLE ann.u (x INT) WITH (colocate_with = 'a\0')", "42939"),
        ('CREATE TABLE ann.u AS SELECT 1 AS ""', "42601"),
        ("CREATE VIEW ann.v AS SELECT x FROM ann.t WITH ($1)", "0A000"),
    ],
)
def test_nothing_is_stored_that_a_dump_cannot_spell(cluster, ann, sql, code):
    ann.execute("CREATE TABLE ann.t (x INT)")
    assert f'"sqlstate":"{code}"' in post(cluster.coordinators[0], "/v1/sql", sql, "ann")[1]


def test_flight_makes_no_column_without_a_name(cluster, ann):
    address = cluster.coordinators[0].http.replace("http", "grpc")
    with flight.connect(address, db_kwargs={"username": "ann", "password": "ann-secret"}, autocommit=True) as db:
        with db.cursor() as cursor, pytest.raises(flight.Error, match="cannot be empty"):
            cursor.adbc_ingest("t", pa.table({"": [1]}), db_schema_name="ann")


def test_a_dump_under_any_name_has_no_row_that_could_be_sql(db):
    db.execute("SET application_name = nightly; SET synchronize_seqscans TO off")
    with db.cursor().copy("COPY (SELECT ';a') TO STDOUT") as copy:
        assert b"".join(copy) == b"\\073a\n"


def test_the_catalog_shows_no_zero_byte(cluster, ann):
    post(cluster.coordinators[0], "/v1/sql", "CREATE TABLE ann.t (x INT); COMMENT ON TABLE ann.t IS 'a\0b'", "ann")
    assert ask(ann, "SELECT obj_description('ann.t'::regclass)") == [("a\ufffdb",)]


def test_a_backup_is_read_though_names_differ_only_in_case(cluster, ann, tmp_path):
    ann.execute('CREATE TABLE ann.a AS SELECT 1 AS n; CREATE TABLE ann."A" AS SELECT 2 AS n')
    ann.execute("CREATE TABLE ann.b AS SELECT 3 AS n")
    cluster.sql(f"BACKUP TO '{tmp_path}'")
    duck = read_backup(tmp_path)
    views = duck.sql("SELECT schema_name, view_name FROM duckdb_views ORDER BY 1, 2").fetchall()
    assert [schema for schema, _ in views] == ["by_id", "by_id", "main"]
    assert sorted(duck.sql(f'FROM {schema}."{view}"').fetchall()[0] for schema, view in views) == [(1,), (2,), (3,)]


def test_a_dumps_transaction_sees_one_version_of_roles_and_owners(cluster, ann, db):
    cluster.sql("CREATE ROLE early; CREATE ROLE keeper; CREATE ROLE late; CREATE SCHEMA kept AUTHORIZATION keeper")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
    roles = dict(ask(db, "SELECT oid, rolname FROM pg_roles"))
    cluster.sql("DROP ROLE early; CREATE USER newest; CREATE SCHEMA AUTHORIZATION newest")
    owners = {name: roles.get(owner) for name, owner in ask(db, "SELECT nspname, nspowner FROM pg_namespace")}
    assert owners["kept"] == "keeper" and "newest" not in owners
    db.execute("COMMIT")
    assert ask(db, "SELECT count(*) FROM pg_namespace WHERE nspname = 'newest'") == [(1,)]


def test_an_old_version_is_listed_by_the_newest_grants(cluster, ann):
    cluster.sql("CREATE TABLE ann.lent (x INT); GRANT SELECT ON ann.lent TO ann")
    ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE ann.own (x INT)")
    listing = "SELECT tablename FROM pg_tables ORDER BY 1"
    assert ask(ann, listing) == [("lent",), ("own",)]
    cluster.sql("REVOKE SELECT ON ann.lent FROM ann")
    assert ask(ann, listing) == [("own",)]
    ann.execute("ROLLBACK")


def test_a_coordinator_that_was_paused_takes_no_former_admin_for_one(cluster, db):
    cluster.sql("CREATE USER boss SUPERUSER PASSWORD 'boss-secret'")
    db.execute("SELECT count(*) FROM generate_series(1, 3)")
    tries = [
        "SELECT count(*) > 0 FROM system.queries WHERE user_name <> 'boss'",
        "SELECT count(*) > 0 FROM pg_stat_activity WHERE usename <> 'boss'",
        f"SELECT pg_terminate_backend({db.info.backend_pid})",
    ]
    sessions = [log_in(cluster, "boss") for _ in tries]
    assert [ask(session, sql) for session, sql in zip(sessions, tries[:2])] == [[(True,)]] * 2
    with concurrent.futures.ThreadPoolExecutor(len(tries)) as pool:
        cluster.coordinators[1].pause()
        try:
            db.execute("ALTER ROLE boss NOSUPERUSER")
            answers = pool.map(ask, sessions, tries)
            # So that they wait in its sockets, beside the news.
            time.sleep(0.3)
        finally:
            cluster.coordinators[1].resume()
        assert list(answers) == [[(False,)]] * 3
    for session in sessions:
        session.close()


def test_psql_finds_no_continued_string_in_a_view(ann):
    ann.execute("CREATE TABLE ann.t (x INT)")
    assert ask(ann, "CREATE VIEW ann.v AS SELECT x FROM ann.t WITH ((SELECT E'a'\r'\\', ';'))") == "0A000"
    ann.execute("CREATE VIEW ann.v AS SELECT E'a'\n'\\047;' AS b")
    assert ask(ann, "SELECT pg_get_viewdef('ann.v')") == [("SELECT 'a'';'::text AS b;",)]
