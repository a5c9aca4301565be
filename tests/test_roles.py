"""Roles and grants, at every door of two coordinators."""

import base64
import concurrent.futures
import json
import subprocess
import time
import urllib.error
import urllib.request

import psycopg
import pytest
from adbc_driver_flightsql import dbapi as flight
from psycopg.errors import InsufficientPrivilege

from cluster import Cluster, ask, berth, fetch


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, coordinators=2) as cluster:
        cluster.sql(
            """CREATE ROLE etl LOGIN PASSWORD 'etl-secret'; CREATE ROLE analysts;
               CREATE USER ann PASSWORD 'ann-secret' IN ROLE analysts; CREATE USER bob PASSWORD 'bob-secret';
               CREATE SCHEMA sales AUTHORIZATION etl; CREATE SCHEMA ann AUTHORIZATION ann;
               GRANT USAGE ON SCHEMA sales TO analysts"""
        )
        yield cluster
    assert not cluster.panics()


def log_in(cluster, user, coordinator=1, password=None):
    return cluster.connect(coordinator, user=user, password=password or f"{user}-secret")


@pytest.fixture
def etl(cluster):
    """Owns `sales.orders`, and uses another coordinator than the rest."""
    with log_in(cluster, "etl", 0) as db:
        db.execute(
            """CREATE TABLE sales.orders (id BIGINT PRIMARY KEY, region TEXT, amount BIGINT) WITH (buckets = 4);
               INSERT INTO sales.orders SELECT n, 'r' || n % 2, n FROM generate_series(1, 100) AS s(n)"""
        )
        yield db
    cluster.sql("DROP TABLE IF EXISTS sales.orders CASCADE PURGE")


@pytest.fixture
def ann(cluster):
    with log_in(cluster, "ann") as db:
        yield db


def refused(db, *statements):
    for statement in statements:
        try:
            db.execute(statement)
        except InsufficientPrivilege:
            continue
        pytest.fail(f"not refused: {statement}")


def one(db, statement):
    return db.execute(statement).fetchone()[0]


def post(node, path, body, user, password=None, token=None):
    basic = base64.b64encode(f"{user}:{password or f'{user}-secret'}".encode()).decode()
    headers = {"Authorization": f"Bearer {token}" if token else f"Basic {basic}", "Content-Type": "application/json"}
    body = json.dumps({"sql": body}) if path == "/v1/sql" else body
    try:
        return 200, fetch(urllib.request.Request(node.http + path, body.encode(), headers))
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def audited(node, event):
    lines = [json.loads(line) for line in node.log.read_text().splitlines() if "berth_audit" in line]
    return [line for line in lines if line["event"] == event]


TOTAL = "SELECT sum(amount) FROM sales.orders"
PLAN = json.dumps(
    {
        "fragments": [
            {"id": "part", "sql": "SELECT sum(amount) AS s FROM sales.orders", "output": "gather"},
            {"id": "all", "sql": "SELECT sum(s) FROM fragment.part", "output": "result"},
        ]
    }
)


def test_a_grant_and_its_revocation_are_in_force_at_once_at_every_door(cluster, etl, ann):
    node = cluster.coordinators[1]

    def over_postgres(statement):
        try:
            return "5050" in str(ann.execute(statement).fetchall())
        except InsufficientPrivilege:
            return False

    def over_http(path, body):
        status, text = post(node, path, body, "ann")
        assert "5050" in text if status == 200 else (status, "42501" in text) == (403, True), text
        return status == 200

    def over_flight():
        options = {"username": "ann", "password": "ann-secret"}
        with flight.connect(node.http.replace("http", "grpc"), db_kwargs=options, autocommit=True) as db:
            try:
                with db.cursor() as cursor:
                    return cursor.execute(TOTAL).fetchone() == (5050,)
            except flight.Error as error:
                assert "42501" in str(error)
                return False

    doors = [
        lambda: over_postgres(TOTAL),
        lambda: over_postgres(f"SUBMIT '{PLAN}'"),
        lambda: over_http("/v1/sql", TOTAL),
        lambda: over_http("/v1/plans", PLAN),
        over_flight,
    ]
    assert cluster.sql(TOTAL, coordinator=1) == [(5050,)], "so that its plan is cached"
    for door in doors * 3:
        etl.execute("GRANT SELECT ON sales.orders TO analysts")
        assert door()
        etl.execute("REVOKE SELECT ON sales.orders FROM analysts")
        assert not door()


def test_a_result_that_is_kept_does_not_outlive_its_grant(start_cluster, monkeypatch):
    monkeypatch.setenv("BERTH_RESULT_CACHE", "1MiB")
    cluster, count = start_cluster(workers=3, coordinators=2), "SELECT count(*) FROM t"
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n; CREATE USER ann PASSWORD 'ann-secret'; GRANT SELECT ON t TO ann")
    with log_in(cluster, "ann") as ann:
        assert [one(ann, count) for _ in range(5)] == [1] * 5
        assert cluster.coordinators[1].metric("berth_coalesced_queries_total") > 0
        cluster.sql("REVOKE SELECT ON t FROM ann")
        refused(ann, count)


def test_psql_sets_a_password_and_shows_owners(cluster, etl):
    cluster.sql("CREATE USER eli")
    script = "\\password eli\neli-secret\neli-secret\n\\dt sales.orders\n\\dn ann\n"
    # Without a terminal of its own, psql reads the password from its input.
    psql = subprocess.run(
        ["psql", "-XAt", cluster.url], input=script, text=True, capture_output=True, start_new_session=True
    )
    assert psql.stdout.split() == ["sales|orders|table|etl", "ann|ann"], psql.stderr
    log_in(cluster, "eli").close()
    assert one(etl, "SELECT tableowner FROM pg_tables WHERE tablename = 'orders'") == "etl"


def test_no_way_of_naming_a_table_gets_round_its_grants(cluster, etl, ann):
    etl.execute("CREATE VIEW sales.regions AS SELECT region FROM sales.orders; GRANT SELECT ON sales.regions TO ann")
    etl.execute("CREATE MATERIALIZED VIEW sales.total AS SELECT region, sum(amount) FROM sales.orders GROUP BY 1")
    assert one(ann, "SELECT count(*) FROM sales.regions") == 100
    refused(
        ann,
        "SELECT count(*) FROM sales.orders",
        "SELECT * FROM sales.orders WHERE false",
        "SELECT * FROM sales.total",
        "SELECT region, sum(amount) FROM sales.orders GROUP BY 1",
        "SELECT (SELECT max(amount) FROM sales.orders) FROM sales.regions",
        "WITH o AS (SELECT * FROM sales.orders) SELECT * FROM o, sales.regions",
        "SET search_path = sales; SELECT * FROM orders",
        f"EXPLAIN {TOTAL}",
        f"EXPLAIN (FORMAT plan) {TOTAL}",
        f"PREPARE p AS {TOTAL}; EXECUTE p",
        f"DECLARE c CURSOR WITH HOLD FOR {TOTAL}",
        f"CREATE TABLE ann.copy AS {TOTAL}",
        f"CREATE VIEW ann.peek AS {TOTAL}",
        "CREATE MATERIALIZED VIEW ann.peek AS SELECT region, sum(amount) FROM sales.orders GROUP BY 1",
        """CREATE VIEW ann.v AS SELECT 1::BIGINT AS n;
           CREATE OR REPLACE VIEW ann.v AS SELECT max(id) AS n FROM sales.orders; SELECT * FROM ann.v""",
    )
    with pytest.raises(InsufficientPrivilege), ann.cursor().copy("COPY sales.orders TO STDOUT") as copy:
        list(copy)
    with pytest.raises(psycopg.Error):
        ann.execute('SELECT o.amount FROM sales.regions, "\x01key"."sales.orders" o')
    for listing in ["tablename FROM pg_tables", "table_name FROM system.replicas", "table_name FROM system.views"]:
        assert not [row for row in ann.execute(f"SELECT {listing}") if "orders" in row[0]], listing


MERGE = "MERGE INTO sales.orders o USING (SELECT {} AS x) s ON "
# Each with the privileges that it needs.
CHANGES = {
    MERGE + "id = 1 WHEN MATCHED THEN DELETE": "SELECT DELETE",
    MERGE + "id = 2 WHEN MATCHED THEN UPDATE SET amount = -1 WHEN NOT MATCHED THEN DO NOTHING": "SELECT UPDATE",
    MERGE + "false WHEN NOT MATCHED THEN INSERT VALUES (0)": "SELECT INSERT",
    "INSERT INTO sales.orders VALUES (3, {}, 0) ON CONFLICT (id) DO UPDATE SET amount = 0": "SELECT INSERT UPDATE",
    "INSERT INTO sales.orders VALUES (-1, {}) RETURNING id": "SELECT INSERT",
    "INSERT INTO sales.orders SELECT -2, {} AS delete FROM (SELECT 1) AS update": "INSERT",
    "INSERT INTO sales.orders SELECT id, {} FROM sales.orders WHERE false": "SELECT INSERT",
    "EXPLAIN DELETE FROM sales.orders WHERE region = {}": "SELECT DELETE",
    "SELECT {} FROM sales.orders FOR UPDATE": "SELECT UPDATE",
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_needs_just_its_own_privileges_however_it_is_spelt(cluster, etl, ann, change):
    needed, before = CHANGES[change].split(), ask(etl, "SELECT * FROM sales.orders ORDER BY id")
    for lacking in needed:
        etl.execute(f"GRANT ALL ON sales.orders TO ann; REVOKE {lacking} ON sales.orders FROM ann")
        refused(ann, change.format("'a'"))
        for constant in ["$1$'$1$", r"text x'\''"]:
            assert ask(ann, change.format(constant)) in ["42501", "42601", "0A000"]
    assert ask(etl, "SELECT * FROM sales.orders ORDER BY id") == before
    etl.execute(f"REVOKE ALL ON sales.orders FROM ann; GRANT {', '.join(needed)} ON sales.orders TO ann")
    ann.execute(change.format("'a'"))


def test_a_views_reader_cannot_replace_its_tables(cluster, etl, ann):
    etl.execute("CREATE VIEW sales.first AS SELECT id FROM sales.orders WHERE id = (SELECT min(id) FROM sales.orders)")
    etl.execute("GRANT SELECT ON sales.first TO ann")
    query = "WITH {} AS (SELECT 7 AS id) SELECT * FROM sales.first"
    for name in ["orders", '"sales.orders"', '"key.sales.orders"']:
        assert ask(ann, query.format(name)) == [(1,)]
    for name in ['"\x01key.sales.orders"', "'\x01key.sales.orders'", r"U&'\0001key.sales.orders'"]:
        assert ask(ann, query.format(name)) in ["42939", "42601", "0A000"]
    for statement in [
        "CREATE TABLE ann.{} (k INT)",
        "CREATE TABLE ann.t ({} INT)",
        "CREATE VIEW ann.v ({}) AS SELECT 1",
    ]:
        assert ask(ann, statement.format('"a\x011"')) == "42939"


def test_a_default_reads_no_table(cluster, etl, ann):
    etl.execute("CREATE VIEW sales.size AS SELECT count(*) AS n FROM sales.orders; GRANT SELECT ON sales.size TO ann")
    quote = r"text x'\''"
    for table in ['"\x01key"."sales.orders"', "sales.size"]:
        create = f"""CREATE TEMP TABLE box (
            a TEXT DEFAULT {quote} /*' --*/
          , b TEXT DEFAULT {quote} || (SELECT count(*) FROM {table}) || {quote} || '*/) AS text) --')"""
        assert ask(ann, create) in ["42939", "42601", "0A000"]


def test_a_view_reads_with_its_owners_rights_as_they_are_now(cluster, etl, ann):
    etl.execute("GRANT SELECT ON sales.orders TO ann")
    ann.execute(
        """CREATE VIEW ann.plain AS SELECT * FROM sales.orders;
           CREATE MATERIALIZED VIEW ann.kept AS SELECT region, count(*) AS n FROM sales.orders GROUP BY 1;
           GRANT USAGE ON SCHEMA ann TO bob; GRANT SELECT ON ann.plain, ann.kept TO bob"""
    )
    with log_in(cluster, "bob") as bob:
        assert one(bob, "SELECT count(*) FROM ann.plain") == one(bob, "SELECT sum(n) FROM ann.kept") == 100
        ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert one(ann, TOTAL) == 5050
        etl.execute("REVOKE ALL ON sales.orders FROM ann")
        refused(ann, TOTAL)
        ann.execute("ROLLBACK")
        for db in (ann, bob):
            refused(db, "SELECT * FROM ann.plain", "SELECT * FROM ann.kept")
    refused(ann, "ALTER VIEW ann.plain OWNER TO etl", "ALTER VIEW ann.plain OWNER TO admin")
    etl.execute("DROP TABLE sales.orders CASCADE")


def test_queries_that_run_together_are_not_shared_with_one_who_may_not_read(cluster, etl):
    def ask(user):
        with log_in(cluster, user) as db:
            for _ in range(40):
                assert one(db, TOTAL) == 5050 if user == "etl" else refused(db, TOTAL) is None

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(ask, ["etl", "ann"] * 4))


def test_the_privileges_of_a_named_role_are_its_own(cluster, etl, ann):
    def each(db, call):
        return ask(db, f"SELECT {', '.join(call.format(role) for role in ['etl', 'ann', 'bob', 'public'])}")

    hidden = "SELECT has_table_privilege('etl', 'sales.{}', 'select')"
    assert ask(ann, hidden.format("orders")) == ask(ann, hidden.format("none")) == "42P01"
    etl.execute("GRANT SELECT ON sales.orders TO analysts")
    with cluster.connect(1) as admin:
        for db in [admin, ann]:
            assert each(db, "has_table_privilege('{}', 'sales.orders', 'select')") == [(True, True, False, False)]
            assert each(db, "has_column_privilege('{}', 'sales.orders', 'id', 'update')") == [(True, *[False] * 3)]
            assert each(db, "has_schema_privilege('{}', 'sales', 'usage')") == [(True, True, False, False)]
            assert each(db, "has_database_privilege('{}', 'berth', 'create')") == [(False,) * 4]
            deleting = "SELECT rolname FROM pg_roles WHERE has_table_privilege(oid, 'sales.orders', 'delete')"
            assert ask(db, deleting + " AND NOT rolsuper") == [("etl",)]
            assert ask(db, "SELECT has_table_privilege('sales.orders', 'delete')") == [(db is admin,)]
            assert each(db, "has_table_privilege('{}', 'pg_class', 'select')") == [(True,) * 4]
            assert ask(db, "SELECT has_table_privilege('nobody', 'sales.orders', 'select')") == "42704"


def test_each_change_of_rows_needs_its_own_privilege(etl, ann):
    def copy(options, line):
        with ann.cursor().copy(f"COPY sales.orders FROM STDIN (FORMAT csv{options})") as stream:
            stream.write(line)

    upsert = "INSERT INTO sales.orders VALUES (1, 'x', 0) ON CONFLICT (id) DO UPDATE SET amount = 0"
    merge = "MERGE INTO sales.orders o USING (SELECT 2 AS id) s ON o.id = s.id WHEN MATCHED THEN DELETE"
    update, delete = "UPDATE sales.orders SET amount = 1 WHERE id = 3", "DELETE FROM sales.orders WHERE id = 4"
    refused(ann, "INSERT INTO sales.orders VALUES (101, 'x', 0)", "INSERT INTO sales.orders SELECT 101, 'x', 0")
    with pytest.raises(InsufficientPrivilege):
        copy("", "102,x,0\n")
    etl.execute("GRANT INSERT ON sales.orders TO ann")
    ann.execute("INSERT INTO sales.orders VALUES (101, 'x', 0); INSERT INTO sales.orders SELECT 103, 'x', 0")
    copy("", "102,x,0\n")
    refused(
        ann,
        "INSERT INTO sales.orders VALUES (104, 'x', 0) RETURNING *",
        "INSERT INTO sales.orders SELECT id + 1000, region, amount FROM sales.orders",
    )
    etl.execute("GRANT SELECT ON sales.orders TO ann")
    refused(ann, upsert, merge, update, delete, "TRUNCATE sales.orders")
    with pytest.raises(InsufficientPrivilege):
        copy(", MODE upsert", "1,x,0\n")
    etl.execute("GRANT ALL ON sales.orders TO ann")
    for statement in [upsert, merge, update, delete, "TRUNCATE sales.orders"]:
        ann.execute(statement)
    assert one(ann, "SELECT count(*) FROM sales.orders") == one(etl, "SELECT count(*) FROM sales.orders") == 0


def test_an_analyst_has_a_scratch_schema_and_nothing_more(cluster, etl, ann, tmp_path):
    etl.execute("GRANT ALL ON sales.orders TO ann; CREATE INDEX by_region ON sales.orders (region)")
    ann.execute(
        """CREATE TABLE ann.notes AS SELECT 1 AS n; ALTER TABLE ann.notes ADD body TEXT; CREATE INDEX ON ann.notes (n);
           CREATE TEMP TABLE t AS SELECT * FROM ann.notes; UPDATE t SET n = 2"""
    )
    ann.execute("DROP TABLE ann.notes")
    refused(etl, "UNDROP TABLE ann.notes", "PURGE TABLE ann.notes")
    ann.execute("UNDROP TABLE ann.notes")
    refused(
        ann,
        "CREATE TABLE mine (n INT)",
        "CREATE TABLE sales.mine (n INT)",
        "ALTER TABLE ann.notes SET SCHEMA sales",
        "CREATE SCHEMA more",
        "DROP SCHEMA sales CASCADE",
        "DROP TABLE sales.orders",
        "ALTER TABLE sales.orders ADD x INT",
        "ALTER TABLE sales.orders OWNER TO ann",
        "COMMENT ON TABLE sales.orders IS 'x'",
        "CREATE INDEX ON sales.orders (amount)",
        "DROP INDEX sales.by_region",
        "GRANT SELECT ON sales.orders TO bob",
        "GRANT CREATE ON SCHEMA sales TO ann",
        "GRANT etl TO ann",
        "CREATE ROLE eve",
        "ALTER ROLE ann SUPERUSER",
        "ALTER ROLE bob PASSWORD 'mine'",
        "DRAIN WORKER 'w0'",
        "VACUUM",
        "FINISH UPGRADE",
        f"BACKUP TO '{tmp_path}'",
        f"RESTORE FROM '{tmp_path}'",
        "SET berth.routing = direct",
    )
    assert {user for (user,) in ann.execute("SELECT user_name FROM system.queries")} == {"ann"}
    ann.execute("DROP TABLE ann.notes")


def test_default_privileges_and_grants_are_part_of_their_transaction(cluster, etl, ann):
    etl.execute("BEGIN; GRANT SELECT ON ALL TABLES IN SCHEMA sales TO ann")
    refused(ann, TOTAL)
    etl.execute("ROLLBACK")
    etl.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT SELECT ON TABLES TO analysts")
    refused(ann, TOTAL)
    etl.execute("DROP TABLE sales.orders; CREATE TABLE sales.orders AS SELECT 7 AS amount")
    etl.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA sales REVOKE ALL ON TABLES FROM analysts")
    assert one(ann, TOTAL) == 7
    grants = "SELECT owner, grantee, privilege FROM system.grants WHERE table_name = 'sales.orders'"
    assert ann.execute(grants).fetchall() == [("etl", "analysts", "SELECT")]
    cluster.sql("REVOKE analysts FROM ann")
    refused(ann, TOTAL)
    cluster.sql("GRANT analysts TO ann")


def test_a_role_that_is_changed_or_dropped_loses_its_sessions_rights_and_its_tokens(cluster, etl):
    node = cluster.coordinators[1]
    cluster.sql("CREATE USER cy SUPERUSER PASSWORD 'cy-secret'")
    token = json.loads(post(node, "/console/api/login", "", "cy")[1])["token"]
    with log_in(cluster, "cy") as cy:
        cy.execute("CREATE SCHEMA cy")
        cluster.sql("ALTER ROLE cy NOSUPERUSER")
        refused(cy, "CREATE ROLE eve", TOTAL)
        assert post(node, "/v1/sql", "SELECT 1", "cy", token=token)[0] == 200
        cy.execute("ALTER ROLE cy PASSWORD 'another'")
        assert post(node, "/v1/sql", "SELECT 1", "cy", token=token)[0] == post(node, "/v1/sql", "", "cy")[0] == 401
        with pytest.raises(psycopg.errors.DependentObjectsStillExist):
            cluster.sql("DROP ROLE cy")
        cluster.sql("REASSIGN OWNED BY cy TO admin; DROP ROLE cy; CREATE USER cy IN ROLE pg_read_all_data")
        refused(cy, TOTAL)
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        log_in(cluster, "cy", password="another")
    cluster.sql("ALTER ROLE cy PASSWORD 'cy-secret'")
    with log_in(cluster, "cy") as cy:
        assert one(cy, TOTAL) == 5050
        assert ("analysts", False) in cy.execute("SELECT rolname, rolcanlogin FROM pg_roles").fetchall()


def test_wrong_guesses_are_slowed_and_logged_and_no_password_is_kept(cluster):
    node = cluster.coordinators[0]
    cluster.sql("CREATE USER dee PASSWORD 'dee-secret'")

    def guess(number):
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            if number % 2:
                assert post(node, "/v1/sql", "SELECT 1", "dee", "a-wrong-guess")[0] == 401
            else:
                with pytest.raises(psycopg.OperationalError):
                    log_in(cluster, "dee", 0, "a-wrong-guess")

    began = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(guess, range(16)))
    checked = [line for line in audited(node, "failed login") if line["user"] == "dee"]
    assert 5 <= len(checked) <= 8 + 10 * (time.monotonic() - began)
    log_in(cluster, "ann", 0).close()
    assert {"ann", "admin"} <= {line["user"] for line in audited(node, "login")}
    changes = {(line["user"], line["change"]) for line in audited(node, "change")}
    assert {("admin", "create role dee"), ("admin", "grant USAGE on schema sales to analysts")} <= changes
    for path in filter(lambda path: path.is_file(), cluster.dir.rglob("*")):
        assert b"dee-secret" not in path.read_bytes(), path
    assert (cluster.dir / "credentials/users.toml").read_text().count("SCRAM-SHA-256$") == 2


def test_a_backup_has_schemas_views_roles_and_grants(cluster, etl, start_cluster, tmp_path):
    etl.execute(
        "CREATE VIEW sales.regions AS SELECT region FROM sales.orders; GRANT SELECT ON sales.regions TO analysts"
    )
    etl.execute("CREATE TEMP TABLE passing AS SELECT 1")
    berth("backup", "--url", cluster.url, "--to", tmp_path / "b")
    target = start_cluster(workers=3)
    berth("restore", "--url", target.url, "--from", tmp_path / "b")
    assert not target.sql("SELECT 1 FROM system.replicas WHERE table_name LIKE '%passing'")
    with log_in(target, "ann", 0) as ann, log_in(target, "etl", 0) as owner:
        assert one(ann, "SELECT count(*) FROM sales.regions") == 100
        refused(ann, TOTAL)
        owner.execute("ALTER TABLE sales.orders ADD note TEXT; CREATE TABLE sales.more (n INT)")


def test_reassign_owned_reaches_the_recycle_bin(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql(
        "CREATE USER leaver PASSWORD 'p'; CREATE USER heir PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO PUBLIC"
    )
    with cluster.connect(user="leaver", password="p") as leaver, cluster.connect(user="heir", password="p") as heir:
        leaver.execute("CREATE TABLE binned AS SELECT 1 AS n; CREATE TABLE later AS SELECT 2 AS n")
        leaver.execute("DROP TABLE binned")
        cluster.sql("BEGIN; DROP TABLE later; REASSIGN OWNED BY leaver TO heir; COMMIT")
        assert ask(leaver, "UNDROP TABLE binned") in ("42501", "42P01")
        heir.execute("UNDROP TABLE binned; UNDROP TABLE later")
        assert [ask(each, "TABLE binned UNION ALL TABLE later ORDER BY 1") for each in (leaver, heir)] == [
            "42501",
            [(1,), (2,)],
        ]
