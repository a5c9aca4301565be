"""A role that may read a view, but not all that is under it, learns nothing of the rows that the view leaves out."""

import json

import pytest

from cluster import ask
from doors import log_in, over_postgres
from test_hidden_values import SHAPES, WORLDS

# Each shows the rows 1 and 3.
VIEWS = {
    "filtered": "VIEW {} AS SELECT * FROM staff WHERE lower(who) = 'viewer' OR id < 0",
    "listed": "VIEW {} AS SELECT * FROM staff WHERE who NOT IN (TABLE closed)",
    "joined": "VIEW {} AS SELECT id, who, x || '' AS x, n FROM staff JOIN deputies ON who = deputy ORDER BY id DESC",
    "grouped": "VIEW {} AS SELECT id, max(who) AS who, x, n FROM staff GROUP BY 1, 3, 4 HAVING max(who) = 'viewer'",
    "ranked": """VIEW {} AS SELECT id, who, x, n
                 FROM (SELECT *, max(who) OVER (PARTITION BY x, n) AS top FROM staff) s WHERE top = 'viewer'""",
    "subtracted": "VIEW {} AS TABLE staff EXCEPT SELECT * FROM staff WHERE id % 2 = 0",
    "nested": "VIEW {} AS SELECT * FROM listed WHERE id = 1 UNION ALL SELECT * FROM filtered WHERE id > 1",
    "kept": "MATERIALIZED VIEW {} AS SELECT id, who, x, n FROM staff JOIN deputies ON who = deputy GROUP BY 1, 2, 3, 4",
}
READS = [it for it in SHAPES if it.startswith(("SELECT", "WITH", "TABLE", "EXPLAIN S", "EXPLAIN A", "SUBMIT"))]


@pytest.fixture(scope="module", autouse=True)
def views(cluster):
    cluster.sql(
        """CREATE USER viewer PASSWORD 'p'; CREATE ROLE other; CREATE TABLE closed AS SELECT 'other' AS who;
           CREATE TABLE deputies AS SELECT 'viewer' AS deputy, 'viewer' AS stands_for;
           CREATE TABLE open AS SELECT k FROM generate_series(1, 4) k; GRANT SELECT ON deputies, open TO PUBLIC;
           CREATE TABLE staff (id INTEGER PRIMARY KEY, who TEXT, x TEXT, n INTEGER) WITH (buckets = 1);
           INSERT INTO staff VALUES (1, 'viewer', '1', 1), (2, 'other', '', 0), (3, 'viewer', '3', 3), (4, NULL, '', 0)"""
    )
    for name, definition in VIEWS.items():
        cluster.sql(f"CREATE {definition.format(name)}; GRANT SELECT ON {name} TO viewer")


@pytest.fixture
def viewer(cluster):
    with log_in(cluster, "viewer") as viewer:
        yield viewer


@pytest.mark.parametrize("view", VIEWS)
def test_no_reply_depends_on_a_row_that_a_view_leaves_out(db, viewer, view):
    replies = []
    for x, n in WORLDS:
        db.execute("UPDATE staff SET x = %s, n = %s WHERE id IN (2, 4)", (x, n))
        replies.append({shape: over_postgres(viewer, shape.format(t=view, plan=plan_of(view))) for shape in READS})
    first, second = replies
    assert {sql: (reply, second[sql]) for sql, reply in first.items() if reply != second[sql]} == {}
    assert {sql: reply for sql, reply in first.items() if "XX000" in str(reply) or "zebra" in str(reply)} == {}
    assert first["SELECT count(*) FROM {t} WHERE x::int > 0"] == [(2,)]
    explained = str(first["EXPLAIN ANALYZE SELECT id FROM {t} WHERE n = 0"])
    assert "scan" in explained and "rows)" not in explained and "actual" not in explained


CONDITIONS = ["a = 1", "a IS NULL", "b > 1 AND a < 3", "b IS NULL", "a = 1 OR b = 2", "a = b", "coalesce(b, 0) = 0"]
QUERIES = [
    "SELECT a, sum(b) AS b FROM pairs WHERE b <> 0 GROUP BY a HAVING count(*) > 1",
    "SELECT a, b FROM pairs WHERE b <> 0 GROUP BY ROLLUP (a, b)",
    "SELECT a, rank() OVER (PARTITION BY a ORDER BY b) AS b FROM pairs WHERE b <> 0",
    "SELECT a, count(*) OVER (PARTITION BY b) AS b FROM pairs WHERE b <> 0",
    "SELECT a, k AS b FROM pairs LEFT JOIN open ON k = b",
    "SELECT k AS a, b FROM pairs RIGHT JOIN open ON k = a",
    "SELECT a, k AS b FROM pairs FULL JOIN open ON k = b",
    "SELECT a, b FROM pairs WHERE NOT EXISTS (SELECT FROM open WHERE k = a + b) UNION ALL SELECT k, k FROM open",
    "SELECT DISTINCT ON (a) a, b FROM pairs WHERE b <> 0 ORDER BY a, b",
    "SELECT a, b FROM pairs ORDER BY b, a LIMIT 20",
]


def test_conditions_that_pass_the_barrier_change_no_answer(db, viewer):
    db.execute("CREATE TABLE pairs AS SELECT nullif(k % 5, 4) a, nullif(k % 7, 6) b FROM generate_series(1, 50) k")
    for number, query in enumerate(QUERIES):
        db.execute(f"CREATE VIEW pairs{number} AS {query}; GRANT SELECT ON pairs{number} TO viewer")
        for condition in CONDITIONS:
            sql = f"SELECT * FROM pairs{number} WHERE {condition} ORDER BY 1, 2"
            assert ask(viewer, sql) == db.execute(sql).fetchall(), (query, condition)


def test_a_view_keeps_its_order_and_skips_buckets(db, viewer):
    db.execute(
        """CREATE TABLE sales WITH (buckets = 8, bucket_by = 'shop') AS
               SELECT n % 500 AS shop, n % 4 + 1 AS k FROM generate_series(1, 5000) n;
           CREATE VIEW shops AS SELECT shop, count(*) FROM sales JOIN open USING (k) GROUP BY 1 ORDER BY 1 DESC;
           GRANT SELECT ON shops TO viewer"""
    )
    assert ask(viewer, "SELECT shop FROM shops WHERE shop % 1 = 0") == [(shop,) for shop in range(499, -1, -1)]
    db.execute("SET ROLE viewer")
    assert "1 of 8 buckets" in str(ask(db, "EXPLAIN SELECT * FROM shops WHERE shop = 7"))


def plan_of(view, shown="*"):
    fragments = [
        {"id": "parts", "sql": f"SELECT * FROM {view}", "output": "gather"},
        {"id": "answer", "sql": f"SELECT {shown} FROM fragment.parts", "output": "result"},
    ]
    return json.dumps({"fragments": fragments})


@pytest.fixture
def pay(db):
    db.execute(
        """CREATE TABLE pay WITH (buckets = 16) AS
               SELECT k AS amount, CASE k WHEN 1 THEN 'viewer' ELSE 'other' END AS who FROM generate_series(1, 30) k;
           ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON pay USING (who = current_user);
           GRANT SELECT ON pay TO viewer"""
    )
    yield
    db.execute("RESET ROLE; DROP TABLE pay CASCADE PURGE")


def test_a_plan_computes_no_view_of_rows_that_a_policy_hides(db, viewer, pay):
    db.execute("CREATE VIEW best AS SELECT max(amount) FROM pay; GRANT SELECT ON best TO viewer")
    assert ask(viewer, "TABLE best") == [(30,)]
    assert ask(viewer, f"SUBMIT '{plan_of('best', 'max(max)')}'") == "42501"
    db.execute("ALTER TABLE pay DISABLE ROW LEVEL SECURITY")
    assert ask(viewer, f"SUBMIT '{plan_of('best', 'max(max)')}'") == [(30,)]
    db.execute("ALTER TABLE pay ENABLE ROW LEVEL SECURITY")
    assert ask(viewer, f"SUBMIT '{plan_of('best', 'max(max)')}'") == "42501"


def test_a_member_of_an_admin_cannot_replace_its_view(db, viewer, pay):
    db.execute("CREATE ROLE dba SUPERUSER; GRANT dba TO viewer; CREATE SCHEMA reports AUTHORIZATION dba")
    db.execute("SET ROLE dba; CREATE VIEW reports.theirs AS SELECT 0 AS amount")
    assert ask(viewer, "CREATE OR REPLACE VIEW reports.theirs AS TABLE pay") == "42501"
    db.execute("RESET ROLE; ALTER ROLE dba NOSUPERUSER")
    assert ask(viewer, "CREATE OR REPLACE VIEW reports.theirs WITH (security_barrier = true) AS TABLE pay") is None


def test_a_snapshot_gives_back_no_row_whose_permission_was_deleted(db, viewer):
    db.execute("CREATE SNAPSHOT earlier")
    viewer.execute("SET berth.as_of = 'earlier'")
    counts = {view: ask(viewer, f"SELECT count(*) FROM {view}") for view in VIEWS}
    db.execute("DROP SNAPSHOT earlier")
    refused = ["listed", "joined", "subtracted", "nested", "kept"]
    assert counts == {view: "42501" if view in refused else [(2,)] for view in VIEWS}
