"""Materialized views: their statements, what they spare, and how they are kept. Whether every rewrite gives the right
rows is for `sql/views_and_cache.py`."""

import re
from datetime import date

import psycopg
import pytest
from psycopg import errors

from cluster import wait_until

ROWS = 200_000
SALES = f"""
    SELECT n % 40 AS shop, n AS id, TIMESTAMPTZ '2024-01-01 00:00+00' + n * INTERVAL '5 minutes' AS at,
           'kind ' || n % 3 AS kind, (n % 1000)::numeric(10,2) AS price, (n % 7)::int AS units, md5(n::text) AS code
    FROM generate_series(1, {ROWS}) AS g(n)"""
DAILY = "SELECT at::date AS day, kind, count(*) AS sales, sum(price) AS takings FROM {} GROUP BY 1, 2"
MONTHLY = "SELECT date_trunc('month', at), sum(price) FROM {} WHERE at >= '2024-02-03 04:05' GROUP BY 1 ORDER BY 1"


def load(db, name):
    db.execute(f"CREATE TABLE {name} WITH (bucket_by = 'shop', buckets = 4, sort_by = 'at') AS {SALES}")


def await_built(db, name):
    built = "SELECT 1 FROM system.views WHERE name = %s AND built = 1 AND rows > 0"
    wait_until(lambda: db.execute(built, [name]).fetchone(), f"{name} to be built")


def explain(db, sql):
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN {sql}"))


def rows_scanned(db, sql):
    return sum(map(int, re.findall(r"rows scanned (\d+)", explain(db, f"ANALYZE {sql}"))))


def without_views(cluster, sql):
    with cluster.connect(options="-c berth.view_rewrite=off -c berth.query_cache=off") as db:
        return db.execute(sql).fetchall()


def rollup_files(cluster):
    return [path for worker in cluster.workers for path in (worker.data_dir / "rollups").glob("*")]


def connect_as_reader(cluster):
    return psycopg.connect(cluster.coordinators[0].reader_url, autocommit=True)


@pytest.fixture(scope="module")
def sales(cluster):
    with cluster.connect() as db:
        load(db, "sales")
        db.execute("CREATE TABLE shops WITH (replicated = true) AS SELECT DISTINCT shop, shop % 4 AS region FROM sales")
        db.execute(f"CREATE MATERIALIZED VIEW daily AS {DAILY.format('sales')} WITH DATA")
        await_built(db, "daily")


def test_a_view_spares_the_rows_of_a_query_that_does_not_name_it(cluster, db, sales):
    sql = MONTHLY.format("sales")
    assert "View daily: used, with the ragged ends" in explain(db, sql)
    assert db.execute(sql).fetchall() == without_views(cluster, sql)
    assert rows_scanned(db, sql) < ROWS / 10
    with connect_as_reader(cluster) as reader:
        reader.execute("SET berth.view_rewrite = off; SET berth.query_cache = off")
        assert rows_scanned(reader, sql) > ROWS * 0.9
        assert rows_scanned(reader, "SELECT * FROM daily") < ROWS / 10
        with pytest.raises(errors.InsufficientPrivilege):
            reader.execute("DROP MATERIALIZED VIEW daily")


@pytest.mark.parametrize(
    ("sql", "reason"),
    [
        ("SELECT units, count(*) FROM sales GROUP BY 1", "it is not grouped by units"),
        ("SELECT max(price) FROM sales", "it has no max(price)"),
        ("SELECT date_trunc('hour', at), count(*) FROM sales GROUP BY 1", "it is not grouped by at"),
        ("SELECT (at AT TIME ZONE 'Asia/Tokyo')::date, count(*) FROM sales GROUP BY 1", "it is not grouped by at"),
        ("SELECT count(*) FROM sales WHERE at BETWEEN '2024-03-01 01:00' AND '2024-03-02 23:00'", "the range of at"),
        ("SELECT stddev(price) FROM sales", "no view can answer stddev"),
    ],
)
def test_explain_says_why_a_view_was_not_used(db, sales, sql, reason):
    assert f"View daily: not used, since {reason}" in explain(db, sql)


def test_a_view_is_listed(db, sales):
    assert db.execute("SELECT relkind FROM pg_class WHERE relname = 'daily'").fetchall() == [("m",)]
    listed = "SELECT definition, pg_get_viewdef('daily'::regclass) FROM pg_matviews WHERE matviewname = 'daily'"
    printed = (
        "SELECT sales.at::date AS day, sales.kind, count(*) AS sales, sum(sales.price) AS takings\n"
        "FROM public.sales\nGROUP BY 1, sales.kind"
    )
    assert db.execute(listed).fetchall() == [(printed, printed + ";")]
    sizes = "SELECT table_name, source_rows, rows, bytes, error FROM system.views WHERE name = 'daily'"
    table, source_rows, rows, size, error = db.execute(sizes).fetchone()
    assert (table, source_rows, error) == ("sales", 3 * ROWS, None) and 0 < rows < source_rows / 10 and size > 0
    first = db.execute("SELECT * FROM daily WHERE day = '2024-01-02' AND kind = 'kind 0'")
    assert [column.name for column in first.description] == ["day", "kind", "sales", "takings"]
    assert first.fetchall() == [(date(2024, 1, 2), "kind 0", 96, sum(range(288, 576, 3)))]


@pytest.mark.parametrize(
    ("query", "reason"),
    [
        ("SELECT * FROM sales", "it needs a GROUP BY"),
        ("SELECT count(*) FROM sales WHERE at > now()", "change by themselves"),
        ("SELECT count(*) FROM sales WHERE price > 100 * random()", "change by themselves"),
        ("SELECT stddev(price) FROM sales", "stddev cannot be computed from the results for parts"),
        ("SELECT sum(takings) FROM daily", 'reads the materialized view "daily"'),
        ("SELECT count(*) FROM (SELECT * FROM sales LIMIT 5) few", "it needs a GROUP BY"),
        ("SELECT count(*) FROM sales UNION ALL SELECT count(*) FROM shops", "more than one place"),
        ("SELECT count(*) FROM system.workers", "system tables"),
    ],
)
def test_what_cannot_be_kept_up_is_refused_with_the_reason(db, sales, query, reason):
    with pytest.raises(errors.FeatureNotSupported, match=reason):
        db.execute(f"CREATE MATERIALIZED VIEW refused AS {query}")


def test_a_view_is_no_table(db, sales):
    for sql in [
        "INSERT INTO daily SELECT * FROM daily",
        "COPY daily FROM STDIN",
        "UPDATE daily SET sales = 0",
        "DELETE FROM daily",
        "MERGE INTO daily USING shops ON false WHEN MATCHED THEN DELETE",
        "TRUNCATE daily",
        "ALTER TABLE daily ADD note TEXT",
        "CREATE INDEX ON daily (kind)",
        "DROP TABLE daily",
        "DROP MATERIALIZED VIEW sales",
        "REFRESH MATERIALIZED VIEW sales",
    ]:
        with pytest.raises(errors.WrongObjectType):
            db.execute(sql)
    db.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY daily; DROP MATERIALIZED VIEW IF EXISTS nothing")
    db.execute("CREATE MATERIALIZED VIEW IF NOT EXISTS daily AS SELECT count(*) FROM shops")
    with pytest.raises(errors.DuplicateTable):
        db.execute("CREATE MATERIALIZED VIEW sales AS SELECT count(*) FROM shops")


def test_views_come_and_go_with_their_transaction_and_cached_plans_notice(cluster, db, sales):
    sql, create = "SELECT units, max(price) FROM sales GROUP BY 1", "CREATE MATERIALIZED VIEW tops (units, top) AS "
    assert "tops" not in explain(db, sql)
    with cluster.connect() as other:
        other.execute(f"BEGIN; {create}{sql}")
        assert other.execute("SELECT max(top) FROM tops").fetchall() == [(999,)]
        assert "View tops: used" in explain(other, sql) and "tops" not in explain(db, sql)
        other.execute(f"ROLLBACK; {create}{sql}")
        assert "View tops: used" in explain(db, sql)
        other.execute("BEGIN; DROP MATERIALIZED VIEW tops")
        assert "View tops: used" in explain(db, sql) and "tops" not in explain(other, sql)
        other.execute("COMMIT")
    assert "tops" not in explain(db, sql)


def test_what_a_view_reads_stays_and_the_rest_may_change(cluster, db):
    db.execute("CREATE TABLE lines (k INTEGER, v INTEGER, other TEXT); CREATE TABLE names (k INTEGER, name TEXT)")
    db.execute("INSERT INTO lines VALUES (1, 10, 'x'); INSERT INTO names VALUES (1, 'one')")
    db.execute("CREATE MATERIALIZED VIEW named AS SELECT name, sum(v) FROM lines JOIN names USING (k) GROUP BY 1")
    for sql in [
        "DROP TABLE names",
        "ALTER TABLE lines DROP v",
        "ALTER TABLE lines ALTER v TYPE BIGINT",
        "ALTER TABLE names RENAME name TO title",
    ]:
        db.execute("BEGIN")
        with pytest.raises(errors.DependentObjectsStillExist, match="named"):
            db.execute(sql)
        db.execute("ROLLBACK")
    db.execute("ALTER TABLE lines RENAME TO others")
    assert db.execute("SELECT * FROM named").fetchall() == [("one", 10)]
    db.execute(
        "ALTER TABLE others RENAME TO lines; ALTER TABLE lines DROP other; ALTER TABLE lines ADD name TEXT DEFAULT 'now ambiguous'"
    )
    assert db.execute("SELECT * FROM named").fetchall() == [("one", 10)]
    db.execute("BEGIN; TRUNCATE lines; INSERT INTO lines VALUES (1, 5)")
    assert db.execute("SELECT * FROM named").fetchall() == [("one", 5)]
    db.execute("COMMIT; DROP TABLE names CASCADE")
    with pytest.raises(errors.UndefinedTable):
        db.execute("SELECT * FROM named")

    with cluster.connect() as other:
        other.execute("BEGIN; DROP TABLE lines")
        db.execute("CREATE MATERIALIZED VIEW late AS SELECT count(*) FROM lines")
        with pytest.raises(errors.DependentObjectsStillExist):
            other.execute("COMMIT")


def test_a_view_makes_no_query_fail_on_rows_that_it_passes_over(cluster, db):
    db.execute("CREATE TABLE parts AS SELECT n AS a, n % 5 AS b, 'x' || n AS c FROM generate_series(1, 100000) g(n)")
    db.execute("CREATE MATERIALIZED VIEW ratios AS SELECT b, sum(a / b) AS r, max(c::int) AS m FROM parts GROUP BY 1")
    for sql in [
        "SELECT sum(a / b) FROM parts WHERE b > 0",
        "SELECT sum(a / b) FILTER (WHERE b > 0), max(c::int) FILTER (WHERE b > 9) FROM parts",
        "SELECT sum(a / b) FROM parts JOIN (VALUES (1), (2)) wanted (b) USING (b)",
    ]:
        assert db.execute(sql).fetchall() == without_views(cluster, sql)
    failure = "SELECT error FROM system.views WHERE name = 'ratios' AND built = 0 AND error IS NOT NULL"
    wait_until(lambda: db.execute(failure).fetchone(), "the build to fail")


def test_rollups_outlast_a_restart_are_rebuilt_if_lost_and_go_with_their_view(start_cluster):
    cluster, sql = start_cluster(workers=3), MONTHLY.format("kept")
    with cluster.connect() as db:
        load(db, "kept")
        db.execute("VACUUM kept")
        db.execute(f"CREATE MATERIALIZED VIEW days AS {DAILY.format('kept')}")
        await_built(db, "days")
    expected, files = without_views(cluster, sql), {path: path.stat().st_ino for path in rollup_files(cluster)}
    for node in cluster.nodes:
        node.kill()
    kept, lost, damaged = ([path for path in files if worker.data_dir in path.parents] for worker in cluster.workers)
    for path in lost:
        path.unlink()
    for path in damaged:
        contents = path.read_bytes()
        third = len(contents) // 3
        path.write_bytes(contents[:third] + bytes(third) + contents[2 * third :])
    (stray := kept[0].with_name("half-written.tmp")).touch()
    cluster.up()

    with cluster.connect(options="-c berth.query_cache=off -c berth.replica_choice=random") as db:
        for _ in range(2):
            assert all(db.execute(sql).fetchall() == expected for _ in range(30))
            await_built(db, "days")
        assert rows_scanned(db, sql) < ROWS / 10
        assert all(path.stat().st_ino == files[path] for path in kept) and all(path.exists() for path in lost)
        wait_until(lambda: not stray.exists(), "a stray file to be deleted")
        db.execute("DROP MATERIALIZED VIEW days")
    wait_until(lambda: not rollup_files(cluster), "the rollups to be deleted")


def test_expired_rows_leave_a_view(cluster, db):
    db.execute("CREATE TABLE aging (k INTEGER, day DATE) WITH (buckets = 2, partition_by = 'day')")
    db.execute("INSERT INTO aging SELECT n, current_date - (n % 400)::int FROM generate_series(1, 40000) g(n)")
    db.execute("VACUUM aging")
    db.execute("CREATE MATERIALIZED VIEW ages AS SELECT count(*), min(day) FROM aging")
    await_built(db, "ages")
    db.execute("ALTER TABLE aging SET (retention = '100 days')")
    wait_until(lambda: db.execute("SELECT * FROM ages").fetchone()[0] < 20_000, "old rows to expire")
    assert db.execute("SELECT * FROM ages").fetchall() == without_views(cluster, "SELECT count(*), min(day) FROM aging")


def test_advice_can_be_pasted_and_is_each_users_own(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    trend = """SELECT date_trunc('month', at), sum(price), count(*) FILTER (WHERE units > 3) FROM "Big Sales"
               WHERE kind = %s AND at >= '2024-02-{:02} 12:00' GROUP BY 1"""
    totals = 'SELECT kind, avg(price) FROM "Big Sales" GROUP BY 1'
    lookup = "SELECT * FROM \"Big Sales\" WHERE code = md5('{}')"
    with cluster.connect() as db, cluster.connect(1) as other, connect_as_reader(cluster) as reader:
        load(db, '"Big Sales"')
        for session in (db, other):
            session.execute("SET TIME ZONE 'Europe/Oslo'")
            for day in range(1, 6):
                session.execute(trend.format(day), [f"kind {day % 3}"])
                session.execute(lookup.format(day))
        reader.execute(totals)

        assert reader.execute("SELECT sql FROM system.dashboards").fetchall() == [(totals,)]
        assert reader.execute("SELECT kind, example FROM system.advice").fetchall() == [("view", totals)]
        assert sorted(runs for (runs,) in db.execute("SELECT runs FROM system.dashboards")) == [1, 10, 10]
        advice = db.execute("SELECT kind, dashboards, sql FROM system.advice WHERE saved_cpu_ms > 0").fetchall()
        assert sorted(row[:2] for row in advice) == [("index", 1), ("view", 2)]
        for *_, sql in advice:
            cluster.sql(sql)
        for sql in (psycopg.ClientCursor(db).mogrify(trend.format(9), ["kind 1"]), totals):
            assert ": used" in explain(db, sql)
        assert not db.execute("SELECT sql FROM system.advice").fetchall()
