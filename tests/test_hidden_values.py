"""Roles send statements of many shapes, through four doors. None may reveal or change a row or a column that is hidden.

Each statement is sent in two worlds, which differ only in what is hidden. Its replies must be the same, errors too.
"""

import json

import pytest

from cluster import ask
from doors import log_in, over_flight, over_http, over_postgres

# Of each table, `viewer` may not see the rows 2 and 4. Of `by_column`, it may not see `x` and `n`.
POLICIES = {
    "by_name": "who = current_user",
    "by_pattern": "who LIKE 'v%' AND lower(who) <> 'vera' AND lower(who) <> 'vic'",
    "by_list": "who IN (SELECT stands_for FROM deputies WHERE deputy = current_user)",
    "by_either": "who = session_user OR EXISTS (SELECT FROM deputies WHERE deputy = who AND stands_for = '')",
}
TABLES = [*POLICIES, "by_column"]
WORLDS = [("zebra", 0), ("7", 7)]

READS = """TABLE {t} ORDER BY 1 | SELECT max(x), min(n), count(*) FROM {t} | SELECT s::text FROM {t} s ORDER BY 1
| SELECT count(*) FROM {t} WHERE x::int > 0 | SELECT count(*) FROM {t} WHERE id = 2 AND 1 / n = 1
| SELECT count(*) FROM {t} WHERE x::int > 0 AND x::int < 9 | SELECT sum(x::int), sum(1 / n) FROM {t}
| SELECT count(*) FROM {t} WHERE n = 0 AND 1 / (SELECT count(*) - 1 FROM deputies) = 1
| SELECT count(*) FROM {t} WHERE n = 0 AND substr('a', 1, -1) = ''
| SELECT count(*) FROM {t} WHERE CASE WHEN x = 'zebra' THEN substr(x, 1, -1) END = ''
| SELECT count(*) FROM {t} WHERE 2147483647 - n + 1 > 0 | SELECT count(*) FROM {t} WHERE x::int > 0 OR id = 1
| SELECT count(*) FROM {t} GROUP BY x HAVING x::int > 0 | SELECT id FROM {t} ORDER BY x::int, id LIMIT 1
| SELECT x, count(*) FROM {t} WHERE x::int > 0 GROUP BY 1 ORDER BY 1
| SELECT count(*) FROM (SELECT DISTINCT x FROM {t}) s WHERE x::int > 0
| SELECT count(*) FROM (SELECT x, rank() OVER (PARTITION BY x) FROM {t}) s WHERE x::int > 0
| SELECT count(*) FROM (SELECT x FROM {t} UNION ALL SELECT '1') s WHERE x::int > 0
| SELECT count(*) FROM {t} JOIN open ON x::int = k WHERE k = 1 | SELECT count(*) FROM {t} a JOIN {t} b ON a.x::int = b.n
| SELECT count(*) FROM open LEFT JOIN {t} ON id = k AND x::int > 0
| SELECT count(*) FROM {t} JOIN open ON x = k::text WHERE k::text::int > 0
| SELECT k, sum(x::int) FROM {t} JOIN open ON id = k GROUP BY k ORDER BY k
| SELECT count(*) FROM open WHERE EXISTS (SELECT FROM {t} WHERE x::int = k)
| SELECT count(*) FROM open WHERE k NOT IN (SELECT x::int FROM {t})
| SELECT (SELECT sum(1 / n) FROM {t} WHERE id = k) FROM open ORDER BY k
| SELECT count(*) FROM {t} WHERE EXISTS (SELECT FROM open WHERE k = x::int LIMIT 1)
| SELECT count(*) FROM open, LATERAL (SELECT FROM {t} WHERE n = 0 AND 1 / (k - k) = 1) l
| SELECT count(*) FROM {t}, generate_series(1, x::int)
| SELECT count(*) FROM {t} WHERE CASE WHEN n = 0 THEN 1 / 0 END = 1 | SELECT count(*) FROM {t} WHERE x LIKE 'zeb\\'
| SELECT count(*) FROM {t} WHERE 1 / n > 0 AND 1 / n < 5 AND lower(who) = 'viewer'
| SELECT count(*) FROM {t} WHERE id = (SELECT k FROM open WHERE k = 1 OR n = 0)
| SELECT count(*) FILTER (WHERE x::int > 0), sum(n) FILTER (WHERE x::int > 0) FROM {t}
| SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x::int), count(DISTINCT x::int) FROM {t}
| SELECT count(*) FROM {t} a WHERE n > (SELECT max(x::int) FROM {t} b WHERE b.id = a.id + 1)
| SELECT count(*) FROM (SELECT x::int AS v FROM {t} INTERSECT SELECT k FROM open) s WHERE v > 0
| SELECT count(*) FROM {t} JOIN (SELECT 2 * k - 1 AS k FROM open) odd ON id = k WHERE 1 / (k - 2) > 0 AND n = 0
| WITH a AS (TABLE {t}) SELECT count(*) FROM a, a b WHERE a.x::int = b.x::int
| WITH deputies AS (SELECT 'viewer' AS deputy, 'other' AS stands_for) SELECT max(x) FROM {t}
| SELECT (SELECT max(x) FROM {t}) FROM (SELECT 'viewer' AS who) {t}
| WITH RECURSIVE r (v) AS (SELECT 0 UNION SELECT x::int FROM r, {t} WHERE x::int > v) SELECT count(*) FROM r
| EXPLAIN SELECT id FROM {t} WHERE n = 0 | EXPLAIN ANALYZE SELECT id FROM {t} WHERE n = 0
| EXPLAIN (FORMAT plan) SELECT x FROM {t} | COPY (TABLE {t} ORDER BY 1) TO STDOUT | COPY {t} (x) TO STDOUT
| BEGIN; DECLARE c CURSOR FOR SELECT max(x) FROM {t}; FETCH ALL c | SET row_security = off; TABLE {t}
| PREPARE p AS SELECT x FROM {t} WHERE id = $1; EXECUTE p(2) | SET ROLE other; TABLE {t} | SET ROLE admin; TABLE {t}
| SELECT set_config('role', 'other', false); TABLE {t} | BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT max(x) FROM {t}
| BEGIN; CREATE TEMP TABLE c AS TABLE {t}; SELECT max(x) FROM c
| BEGIN; CREATE TEMP VIEW c AS TABLE {t}; SELECT count(*) FROM c WHERE x::int > 0
| BEGIN; CREATE MATERIALIZED VIEW viewer.c AS SELECT x, count(*) FROM {t} GROUP BY 1; TABLE viewer.c
| SUBMIT '{plan}' | SELECT x FROM {t} WHERE id = 2 FOR UPDATE | UPDATE {t} SET who = who WHERE id = 2 RETURNING x
| UPDATE {t} SET who = who WHERE x::int > 99 | UPDATE {t} SET who = x::int FROM open WHERE id = k AND k = 2
| DELETE FROM {t} WHERE id = 2 AND x <> '' | DELETE FROM {t} USING open WHERE x::int = k + 99
| INSERT INTO {t} (id, who) VALUES (2, 'viewer') ON CONFLICT (id) DO UPDATE SET who = {t}.x::int
| INSERT INTO {t} (id, who) VALUES (2, 'viewer') ON CONFLICT (id) DO UPDATE SET who = 'viewer' WHERE {t}.n = 0
| INSERT INTO {t} VALUES (2, 'viewer', '', 1) ON CONFLICT (id) DO UPDATE SET (who, x, n) = (excluded.who, excluded.x, excluded.n)
| INSERT INTO {t} VALUES (6, 'other', '', 1) | INSERT INTO {t} SELECT 6, 'other', x, n FROM {t} WHERE id = 1
| MERGE INTO {t} USING open ON x::int = k + 99 WHEN MATCHED THEN DELETE
| MERGE INTO {t} USING open ON id = k WHEN MATCHED AND 1 / n = 99 THEN DELETE
| COPY {t} (id) FROM STDIN (MODE delete) | COPY {t} (id) FROM STDIN (MODE upsert)
| ALTER TABLE {t} DISABLE ROW LEVEL SECURITY; TABLE {t} | CREATE POLICY q ON {t} USING (true); TABLE {t}
| ALTER POLICY p ON {t} USING (true); TABLE {t} | ALTER ROLE viewer BYPASSRLS; TABLE {t}
| GRANT SELECT (x) ON {t} TO viewer; SELECT x FROM {t}"""
SHAPES = [shape.strip() for shape in READS.replace("\n|", " |").split(" | ")]


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    cluster.sql(
        """CREATE USER viewer PASSWORD 'p'; CREATE ROLE other; CREATE SCHEMA AUTHORIZATION viewer;
           CREATE TABLE deputies AS SELECT 'viewer' AS deputy, 'viewer' AS stands_for;
           CREATE TABLE open AS SELECT k FROM generate_series(1, 4) k; GRANT SELECT ON deputies, open TO PUBLIC"""
    )
    for table in TABLES:
        cluster.sql(
            f"""CREATE TABLE {table} (id INTEGER PRIMARY KEY, who TEXT, x TEXT, n INTEGER) WITH (buckets = 1);
                CREATE MATERIALIZED VIEW {table}_counts AS SELECT who, x, count(*) FROM {table} GROUP BY 1, 2"""
        )
    for table, condition in POLICIES.items():
        cluster.sql(
            f"""ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; GRANT ALL ON {table} TO PUBLIC;
                CREATE POLICY p ON {table} USING ({condition})"""
        )
    cluster.sql("GRANT SELECT (id, who), INSERT (id, who), UPDATE (who) ON by_column TO viewer")


def replies_in_each_world(db, table, send):
    fragments = [
        {"id": "rows", "sql": f"SELECT x FROM {table} WHERE x::int > 0", "output": "gather"},
        {"id": "answer", "sql": "SELECT max(x) FROM fragment.rows", "output": "result"},
    ]
    statements = [shape.format(t=table, plan=json.dumps({"fragments": fragments})) for shape in SHAPES]
    for x, n in WORLDS:
        rows = [(1, "viewer", "1", 1), (2, "other", x, n), (3, "viewer", "3", 3), (4, None, x, n)]
        db.execute(f"TRUNCATE {table}")
        db.execute(f"INSERT INTO {table} VALUES " + ", ".join(["(%s, %s, %s, %s)"] * 4), sum(rows, ()))
        yield {sql: send(sql) for sql in statements}
        assert db.execute(f"TABLE {table} ORDER BY 1").fetchall() == rows


def check(first, second, table):
    assert {sql: (reply, second[sql]) for sql, reply in first.items() if reply != second[sql]} == {}
    assert {sql: reply for sql, reply in first.items() if "XX000" in str(reply) or "zebra" in str(reply)} == {}
    counted = first[f"SELECT count(*) FROM {table} WHERE x::int > 0"]
    assert counted == [(2,)] if table in POLICIES else "permission denied" in counted


@pytest.mark.parametrize("door", ["simple", "extended", "http", "flight"])
@pytest.mark.parametrize("table", TABLES)
def test_no_reply_depends_on_what_is_hidden(cluster, db, table, door):
    with log_in(cluster, "viewer") as viewer:

        def send(sql):
            if door in ("http", "flight"):
                return (over_http if door == "http" else over_flight)(cluster, "viewer", sql)
            viewer.execute("ROLLBACK; DEALLOCATE ALL; RESET ALL")
            return over_postgres(viewer, sql, door == "extended")

        check(*replies_in_each_world(db, table, send), table)


@pytest.mark.parametrize("join", ["broadcast", "shuffle"])
@pytest.mark.parametrize("table", POLICIES)
def test_nor_under_the_plans_of_large_tables(cluster, db, table, join):
    overrides = "-c berth.always_split=on -c berth.join_filters=on -c berth.writes=workers"
    with cluster.connect(options=f"{overrides} -c berth.join={join}") as admin:

        def send(sql):
            # An admin's session may do these.
            if any(words in sql for words in ("EXPLAIN", "SET ROLE", "set_config")):
                return None
            admin.execute("ROLLBACK; DEALLOCATE ALL; RESET row_security; SET ROLE viewer")
            return over_postgres(admin, sql)

        db.execute(f"ALTER POLICY p ON {table} USING ({POLICIES[table].replace('session_user', 'current_user')})")
        check(*replies_in_each_world(db, table, send), table)


@pytest.mark.parametrize("condition", POLICIES.values(), ids=POLICIES)
def test_sealed_rows_give_the_answers_of_a_table_without_the_hidden_ones(cluster, db, condition):
    """Scans of sealed files test conditions themselves, on dictionaries too, and aggregates leave summaries."""
    db.execute(
        f"""DROP TABLE IF EXISTS mixed, shown; CREATE TABLE mixed WITH (buckets = 2) AS
            SELECT k AS id, CASE WHEN k % 2 = 1 THEN 'viewer' WHEN k % 4 = 0 THEN 'vic' END AS who,
                   CASE WHEN k % 2 = 1 THEN (k % 7)::text ELSE 'zebra' END AS x, k % 2 * (k + 6) AS n
            FROM generate_series(1, 100000) k;
            CREATE TABLE shown WITH (buckets = 2) AS SELECT * FROM mixed WHERE who = 'viewer';
            ALTER TABLE mixed ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON mixed USING ({condition});
            GRANT SELECT ON mixed, shown TO viewer"""
    )
    db.execute("VACUUM mixed")
    # Whether a condition that fails for any row is reached at all is up to the plan.
    shapes = [it for it in SHAPES if it.startswith("SELECT") and not ("n = 0 AND" in it or "set_config" in it)]
    with log_in(cluster, "viewer") as viewer:
        for shape in shapes:
            expected = ask(viewer, shape.format(t="shown"))
            assert [ask(viewer, shape.format(t="mixed")) for _ in range(2)] == [expected] * 2, shape
