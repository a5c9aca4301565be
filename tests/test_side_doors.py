"""No system table, page or log tells a role what a grant or a policy hides, and the audit log tells who did what."""

import json
import re

import psycopg
import pytest

from cluster import ROOT, Cluster, ask, settings, wait_until
from doors import log_in
from known_bugs import expect, known_bug
from test_logins_and_audit import audited, http

ROWS, OWN_ROWS, GREATEST = 765432, 109347, 918273645
SOURCES = ROOT / "crates"
# From the code, so that a new one is searched too.
SYSTEM_TABLES = sorted(set(re.findall(r'"(\w+)" =>', (SOURCES / "coordinator/src/system.rs").read_text())))
PAGES = re.findall(r'"(/console/api/\S+)", get', (SOURCES / "frontend/src/console/mod.rs").read_text())
BY_WHO = "SELECT who, count(*) FROM hr.layoffs GROUP BY 1"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """`cy` has no grant, a policy binds `ann`, and `di` may read only a view."""
    flags = settings(coordinator="seal-after=2s")
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, flags=flags) as cluster:
        cluster.sql(
            f"""CREATE USER ann PASSWORD 'p'; CREATE USER cy PASSWORD 'p'; CREATE USER di PASSWORD 'p'; CREATE SCHEMA hr;
                CREATE TABLE hr.layoffs WITH (buckets = 1) AS
                SELECT CASE k % 7 WHEN 0 THEN 'ann' ELSE 'zebra' END AS who, sign(k % 7)::int * {GREATEST} AS pay
                FROM generate_series(1, {ROWS}) k; CREATE TABLE hr.earlier_layoffs AS TABLE hr.layoffs;
                ALTER TABLE hr.layoffs ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON hr.layoffs USING (lower(who) = current_user);
                GRANT USAGE ON SCHEMA hr TO ann; GRANT SELECT ON hr.layoffs TO ann"""
        )
        for sql in [
            "CREATE MATERIALIZED VIEW hers AS SELECT who, max(pay) FROM hr.layoffs WHERE who = 'ann' GROUP BY 1",
            "GRANT SELECT ON hers TO ann, di; DROP TABLE hr.earlier_layoffs",
            "VACUUM hr.layoffs",
            "CREATE SNAPSHOT earlier",
        ]:
            cluster.sql(sql)
        wait_until(lambda: cluster.sql(BY_WHO) and cluster.sql("TABLE system.summaries"), "a summary")
        wait_until(lambda: cluster.sql("SELECT source_rows FROM system.views") == [(ROWS,)], "the rollup")
        yield cluster
    assert not cluster.panics()


@pytest.mark.parametrize("user", ["cy", "ann", "di"])
def test_no_system_table_or_page_has_a_hidden_name_count_or_value(cluster, user):
    assert {"views", "losses", "query_history"} <= set(SYSTEM_TABLES) and "/console/api/advice" in PAGES
    with log_in(cluster, user) as db:
        for sql in [BY_WHO, "TABLE hers", "SET berth.view_rewrite = off; TABLE hers"] if user != "cy" else []:
            ask(db, sql)
        catalogs = ["pg_class", "pg_attribute", "pg_tables", "pg_stat_activity", "information_schema.columns"]
        tables = [f"system.{name}" for name in SYSTEM_TABLES] + catalogs
        seen = {table: db.execute(f"SELECT * FROM {table}").fetchall() for table in tables}
        assert ask(db, "SELECT DISTINCT bytes, own_bytes FROM system.snapshots") == [(None, None)]
    for page in {page.replace("{id}", row[0]) for page in PAGES for row in seen["system.queries"] or [("0-0",)]}:
        seen[page] = http(cluster, page, f"{user}:p", method="GET")
    secrets = [ROWS, ROWS - OWN_ROWS, GREATEST, "zebra", *(["layoffs", "earlier_layoffs"] if user == "cy" else [])]
    # Not in a time's microseconds.
    pattern = re.compile(rf"(?<![\w])({'|'.join(map(str, secrets))})\b(?!, tzinfo)")
    assert {door: found for door, reply in seen.items() if (found := pattern.findall(str(reply)))} == {}


@pytest.mark.parametrize(("user", "sql"), [("ann", "SELECT min(pay) FROM hr.layoffs"), ("di", "SELECT max FROM hers")])
def test_only_admins_see_what_a_query_of_hidden_rows_has_cost(cluster, user, sql):
    cost = "SELECT cpu_ms IS NOT NULL FROM system.queries WHERE sql = %s"
    with log_in(cluster, user) as db:
        db.execute(sql)
        assert db.execute(cost, [sql]).fetchall() == [(False,)] and cluster.sql(cost, [sql]) == [(True,)]
        assert ask(db, "TABLE system.dashboards") == []
        kept = "SELECT cpu_ms FROM system.query_history WHERE shape = %s"
        wait_until(lambda: db.execute(kept, [sql]).fetchall(), "its row in the history")
        assert db.execute(kept, [sql]).fetchall() == [(None,)]
    queries = http(cluster, "/console/api/queries", f"{user}:p", method="GET")
    statements = http(cluster, "/console/api/statements", f"{user}:p", method="GET")["statements"]
    assert [it["totals"]["cpu_us"] for it in queries if it["text"] == sql] == [0]
    assert [it["cpu_us"] for it in statements if it["slowest_text"] == sql] == [0]


@known_bug("the time that a query takes depends on hidden rows")
def test_the_work_of_a_query_tells_of_no_hidden_value(cluster):
    with log_in(cluster, "ann", options="-c berth.query_cache=off") as ann:

        def cpu_ms(guess):
            sql = f"SELECT count(*) FROM hr.layoffs WHERE pay > {guess}"
            assert [ask(ann, sql) for _ in range(20)] == [[(0,)]] * 20
            return cluster.sql("SELECT min(cpu_ms) FROM system.queries WHERE sql = %s", [sql])[0][0]

        below, above = cpu_ms(GREATEST - 1), cpu_ms(GREATEST)
    expect(below < 2 * above, (below, above))


def test_the_history_keeps_no_constant_of_an_explained_plan(db):
    plan = {"fragments": [{"id": "a", "sql": "SELECT $$ann@example.com$$", "output": "result"}]}
    db.execute(f"EXPLAIN SUBMIT '{json.dumps(plan)}'")
    shapes = "SELECT shape FROM system.query_history WHERE shape LIKE 'EXPLAIN%'"
    wait_until(lambda: ask(db, shapes), "its row in the history")
    assert ask(db, shapes) == [("EXPLAIN SUBMIT ?",)]


@pytest.mark.parametrize("option", ["secret_access_key", "aws_secret_access_key", "s3_session_token"])
@pytest.mark.parametrize("call", ["read_csv_auto('s3://b/f'", r"read_csv(E's3:\x2f/b/f'"])
def test_a_misspelt_call_shows_no_key(cluster, db, call, option):
    sql = f"SELECT * FROM {call}, misspelt => 1, aws_endpoint => 'http://127.0.0.1:1', {option} => 'dummy-key')"
    assert isinstance(ask(db, sql), str)
    shown = cluster.sql("TABLE system.queries") + cluster.sql("SELECT query FROM pg_stat_activity")
    assert [row for row in shown if "dummy-key" in str(row)] == []


def test_a_column_may_be_named_as_a_key_is(db):
    db.execute("CREATE TABLE visits AS SELECT 'a' AS session_token")
    db.execute("UPDATE visits SET session_token = 'b' WHERE session_token = 'a'")
    assert db.execute("SELECT * FROM visits WHERE session_token = %s", ["b"]).fetchall() == [("b",)]


def test_an_export_is_logged_under_the_sessions_user(cluster, db, tmp_path):
    db.execute(f"CREATE ROLE team; GRANT team TO cy; GRANT INSERT ON PLACE '{tmp_path}' TO team")
    with log_in(cluster, "cy", options="-c role=team") as cy:
        cy.execute(f"COPY (SELECT 1 AS n) TO '{tmp_path}/out' (FORMAT parquet)")
    wait_until(lambda: f"export to {tmp_path}" in cluster.coordinators[0].log.read_text(), "its line")
    assert [line["change"] for line in audited(cluster, "change", "cy")] == [f"export to {tmp_path}/out"]


def test_a_login_that_is_turned_away_is_logged_as_a_refusal(cluster, db):
    db.execute("CREATE USER eve PASSWORD 'p'; CREATE USER fay PASSWORD 'p' CONNECTION LIMIT 0")
    for user, options in [("eve", "-c role=ann"), ("fay", "")]:
        with pytest.raises(psycopg.OperationalError):
            log_in(cluster, user, options=options, sslmode="require")
    assert http(cluster, "/console/api/overview", "fay:p", method="GET")["error"]["sqlstate"] == "53300"
    wait_until(lambda: [len(audited(cluster, "refusal", user)) for user in ("eve", "fay")] == [1, 2], "their lines")
    assert audited(cluster, "login", "eve") == audited(cluster, "login", "fay") == []


def test_a_table_of_rejects_is_named_with_its_schema(db, tmp_path):
    (tmp_path / "n.csv").write_text("1\nx\n")
    db.execute("CREATE TABLE hr.loaded (n INT)")
    options = 'FORMAT csv, HEADER false, REJECTS hr."Bad", REJECT_LIMIT 1'
    db.execute(f"COPY hr.loaded FROM '{tmp_path}/n.csv' ({options})")
    assert ask(db, 'SELECT count(*) FROM hr."Bad"') == [(1,)]


def test_an_md5_hash_is_taken_for_no_password(db):
    assert ask(db, f"CREATE USER gil PASSWORD 'md5{'0f' * 16}'") == "0A000"
    assert ask(db, "CREATE USER gil PASSWORD 'md5 is only its start'") is None
