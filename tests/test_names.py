"""A name reaches the table that it means, or none."""

import base64
import json
import subprocess
import urllib.error
import urllib.request

import psycopg
import pytest
from adbc_driver_flightsql import dbapi as flight

from cluster import BERTH, ask


@pytest.fixture
def namesakes(db):
    """`sales.t` stands before `public.t` on the path."""
    db.execute("CREATE SCHEMA sales; CREATE TABLE public.t AS SELECT 'public' AS s; SET search_path TO sales, public")
    yield db
    db.execute("DROP SCHEMA sales CASCADE; DROP TABLE public.t")


def restored(db, source, name="t"):
    """The schema that the table came back in, and its row."""
    db.execute("BEGIN")
    answer = ask(db, f"RESTORE TABLE {name} AS back FROM {source}")
    if not isinstance(answer, str):
        answer = ask(db, "SELECT schemaname FROM pg_tables WHERE tablename = 'back'")[0] + ask(db, "TABLE back")[0]
    db.execute("ROLLBACK")
    return answer


def test_a_restore_follows_the_search_path(namesakes, tmp_path):
    db = namesakes
    db.execute("CREATE TABLE sales.t AS SELECT 'sales' AS s")
    db.execute("CREATE SNAPSHOT both_there")
    [(backup, *_)] = ask(db, f"BACKUP TO '{tmp_path}/whole'")
    db.execute(f"BACKUP TABLE t TO '{tmp_path}/parts'")
    for place in "whole", "parts":
        db.execute(f"BACKUP TABLE public.t TO '{tmp_path}/{place}'")
    sources = (
        "SNAPSHOT both_there",
        f"'{tmp_path}/whole'",
        f"'{tmp_path}/whole' BACKUP '{backup}'",
        f"'{tmp_path}/parts'",
    )
    for step in "SELECT 1", "DROP TABLE sales.t":
        db.execute(step)
        for source in sources:
            assert restored(db, source) == ("sales", "sales"), source
            assert restored(db, source, "public.t") == ("public", "public"), source


def test_a_table_that_was_not_saved_is_not_taken_for_its_namesake(namesakes, tmp_path):
    db = namesakes
    db.execute("CREATE SNAPSHOT only_public")
    db.execute(f"BACKUP TO '{tmp_path}'")
    sources = "SNAPSHOT only_public", f"'{tmp_path}'"
    assert [restored(db, source) for source in sources] == [("public", "public")] * 2
    db.execute("CREATE TABLE sales.t AS SELECT 'sales' AS s; UPDATE public.t SET s = 'changed'")
    assert [restored(db, source) for source in sources] == ["42P01"] * 2
    assert ask(db, "RESTORE TABLE t FROM SNAPSHOT only_public") == "42P01"
    assert ask(db, "TABLE public.t") == [("changed",)]


@pytest.fixture
def real(db):
    db.execute("CREATE TABLE real (n INT PRIMARY KEY); INSERT INTO real VALUES (1); CREATE USER ann PASSWORD 'p'")
    db.execute("GRANT ALL ON real TO ann")
    yield
    rows = ask(db, "TABLE real")
    db.execute("DROP TABLE real CASCADE; DROP USER ann")
    assert rows == [(1,)]


@pytest.mark.parametrize("name", ["staging", "postgres", "admin", "BERTH"])
def test_a_login_to_another_database_is_refused(cluster, real, name):
    with pytest.raises(psycopg.OperationalError, match=f'database "{name}" does not exist'):
        cluster.connect(dbname=name)
    with pytest.raises(psycopg.OperationalError, match="password"):
        cluster.connect(dbname=name, password="a guess")
    url = cluster.url.replace("/berth", f"/{name}")
    done = subprocess.run([BERTH, "status", "--url", url], capture_output=True, text=True)
    assert done.returncode and f'database "{name}" does not exist' in done.stderr


@pytest.mark.parametrize("key", ["database", "dbname", "catalog"])
def test_http_and_flight_refuse_another_database(cluster, real, key):
    address = cluster.coordinators[0].http

    def over_http(query="", **headers):
        headers |= {"Authorization": f"Basic {base64.b64encode(b'ann:p').decode()}", "Content-Type": "application/json"}
        request = urllib.request.Request(f"{address}/v1/sql{query}", b'{"sql": "TABLE real"}', headers)
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))["results"][0][
                "rows"
            ]
        except urllib.error.HTTPError as error:
            return json.load(error)["error"]["sqlstate"]

    def over_flight(name):
        options = {"username": "ann", "password": "p", f"adbc.flight.sql.rpc.call_header.{key}": name}
        with flight.connect(address.replace("http", "grpc"), options, autocommit=True) as db, db.cursor() as cursor:
            return cursor.execute("TABLE real").fetchall()

    assert over_http(f"?{key}=berth") == over_http(**{key: "berth"}) == [[1]]
    assert over_http(f"?{key}=staging") == over_http(**{key: "staging"}) == "3D000"
    assert over_flight("berth") == [(1,)]
    with pytest.raises(flight.Error, match="3D000"):
        over_flight("staging")


IN_A_DATABASE = """
TABLE {t}
SELECT {t}.n, {t}.* FROM real
SELECT * FROM {d}.pg_catalog.pg_class
SELECT * FROM {d}.system.workers
SELECT {d}.pg_catalog.abs(n), 1 FROM real
SELECT {d}.pg_catalog.sum(n) FROM real
SELECT * FROM {d}.pg_catalog.generate_series(1, 2)
SELECT 1::{d}.pg_catalog.int4
SELECT 'a' COLLATE {d}.pg_catalog."C"
SELECT '{t}'::regclass
SELECT to_regclass('{t}')
SELECT pg_relation_size('{t}')
SELECT pg_get_viewdef('{t}')
ANALYZE {t} (n)
SELECT has_table_privilege('{t}', 'select')
SELECT has_column_privilege('ann', '{t}', 'n', 'select')
EXPLAIN TABLE {t}
DECLARE c CURSOR FOR TABLE {t}
INSERT INTO {t} VALUES (2)
INSERT INTO {t} SELECT 2
INSERT INTO {t} VALUES (1) ON CONFLICT DO NOTHING
UPDATE {t} SET n = 2
DELETE FROM {t}
DELETE FROM real USING {t} other WHERE other.n = real.n
MERGE INTO {t} USING (SELECT 1 AS m) s ON n = m WHEN MATCHED THEN DELETE
COPY {t} TO '{folder}/out.parquet' (FORMAT parquet)
TRUNCATE {t}
DROP TABLE {t}
DROP TABLE IF EXISTS {t}
DROP INDEX IF EXISTS {d}.public.none
ALTER TABLE {t} ADD COLUMN m INT
ALTER TABLE IF EXISTS {t} RENAME TO other
COMMENT ON TABLE {t} IS 'a'
COMMENT ON COLUMN {t}.n IS 'a'
CREATE TABLE {t}_new (n INT)
CREATE TABLE {t}_new AS SELECT 1
CREATE VIEW {t}_new AS SELECT 1
CREATE VIEW made AS TABLE {t}
CREATE MATERIALIZED VIEW made AS SELECT count(*) FROM {t}
CREATE INDEX ON {t} (n)
CREATE POLICY p ON {t} USING (true)
GRANT SELECT ON {t} TO ann
BACKUP TABLE {t} TO '{folder}/backups'
RESTORE TABLE {t} AS back FROM '{folder}/backups'
RESTORE TABLE real AS {t}_new FROM '{folder}/backups'
""".strip().splitlines()
OF_A_DATABASE = """
GRANT CREATE ON DATABASE {d} TO ann
ALTER ROLE ann IN DATABASE {d} SET statement_timeout = 1
SELECT pg_database_size('{d}')
SELECT has_database_privilege('ann', '{d}', 'create')
""".strip().splitlines()


def test_a_statement_that_names_another_database_is_refused(db, real, tmp_path):
    def errors(statements, database):
        for sql in statements:
            db.execute("BEGIN")
            answer = ask(db, sql.format(d=database, t=f"{database}.public.real", folder=tmp_path))
            db.execute("ROLLBACK")
            yield sql, answer if isinstance(answer, str) else None

    assert dict(errors(IN_A_DATABASE + OF_A_DATABASE, "berth")) == dict.fromkeys(IN_A_DATABASE + OF_A_DATABASE)
    assert dict(errors(IN_A_DATABASE, "staging")) == dict.fromkeys(IN_A_DATABASE, "0A000")
    assert dict(errors(OF_A_DATABASE, "staging")) == dict.fromkeys(OF_A_DATABASE, "3D000")
    with pytest.raises(psycopg.errors.FeatureNotSupported), db.cursor().copy("COPY staging.public.real FROM STDIN"):
        pass


def test_only_a_dot_divides_a_name_in_a_string(namesakes):
    db = namesakes
    db.execute('CREATE TABLE "x-y-z" (n INT); CREATE TABLE "2x" (n INT); CREATE TABLE "A.""b" (n INT)')
    for written, meant in {
        "X-y-z": '"x-y-z"',
        "berth . sales.x-y-z ": '"x-y-z"',
        "2x": '"2x"',
        '"sales"."A.""b"': '"A.""b"',
        "public-t": None,
        "public.a-b": None,
        "a-b-c-d": None,
    }.items():
        assert ask(db, "SELECT to_regclass(%s)::text", [written]) == [(meant,)], written
    assert ask(db, "SELECT has_table_privilege('x-y-z', 'select')") == [(True,)]
    assert ask(db, """SELECT has_table_privilege('"pg_catalog"."pg_class"', 'select')""") == [(True,)]
    assert ask(db, "SELECT has_table_privilege('public-t', 'select')") == "42P01"
    assert ask(db, "SELECT has_schema_privilege('absent', 'usage')") == "3F000"
    assert ask(db, "SELECT pg_get_viewdef('absent')") == "42P01"
