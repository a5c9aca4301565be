"""What corrections must get right, and what users are told of summaries. `sql/random_summaries.py` has random cases."""

import re

import pytest

from cluster import Cluster, wait_until

ROWS = 120_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One worker, since a run that is hedged or placed on another replica finds no summary there."""
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1) as cluster:
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def sales(cluster, db):
    """Each kind but `bulk` has the few rows that a test is about."""
    db.execute(
        f"""DROP TABLE IF EXISTS sales;
        CREATE TABLE sales (id INTEGER PRIMARY KEY, kind TEXT, units INTEGER, weight DOUBLE PRECISION, tip NUMERIC)
            WITH (buckets = 1);
        INSERT INTO sales SELECT n, 'bulk', n % 7, 1 + n % 5, 1 FROM generate_series(1, {ROWS}) t(n)
        UNION ALL VALUES (-1, 'odd', 5, 1e300, 0.125), (-2, 'odd', NULL, 1, 2), (-3, 'odd', NULL, -1e300, 3),
            (-4, 'lone', 9, 'NaN', 1)"""
    )
    cluster.vacuum("sales")
    db.execute("SET berth.skew_splitting = 'off'")


def explain(db, sql):
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN {sql}"))


def warm(db, sql):
    wait_until(lambda: re.search(r"[1-9]\d* hits for \d+ rows, 0 misses", explain(db, f"ANALYZE {sql}")), "only hits")


@pytest.mark.parametrize(
    ("measure", "deleted", "outcome"),
    [
        ("count(*), sum(units), avg(units)", "-1, -4, 8", "corrected"),
        ("sum(weight), avg(weight)", "-4, 8", "corrected"),
        ("sum(weight)", "-1, -3", "spoiled by deleted rows"),
        ("percentile_cont(0.5) WITHIN GROUP (ORDER BY units)", "-1, -4, 8", "corrected"),
        ("max(id), min(id)", "-2, -4, 8", "corrected"),
        ("max(id)", "-1", "spoiled by deleted rows"),
        ("sum(tip)", "-1", "spoiled by deleted rows"),
        ("max(tip)", "-1, -4", "corrected"),
        ("min(tip)", "-1", "spoiled by deleted rows"),
        # The greatest is shown as either 3 or 3.00.
        ("max(CASE id WHEN -2 THEN 3.00 ELSE tip END)", "-2", "spoiled by deleted rows"),
        ("max(CASE id WHEN -2 THEN 3.00 ELSE tip END)", "-3", "spoiled by deleted rows"),
    ],
)
def test_deleted_rows_are_taken_out_only_where_that_is_exact(db, sales, measure, deleted, outcome):
    # The floats of `odd` add up to 0 or 1, depending on their order, unless the large ones are deleted.
    where = "WHERE kind <> 'odd'" if "avg(weight)" in measure else ""
    sql = f"SELECT kind, {measure} FROM sales {where} GROUP BY 1 ORDER BY 1"
    warm(db, sql)
    db.execute(f"DELETE FROM sales WHERE id IN ({deleted})")
    assert outcome in explain(db, f"ANALYZE {sql}")
    summarised = db.execute(sql).fetchall()
    db.execute("SET berth.query_cache = off")
    assert repr(summarised) == repr(db.execute(sql).fetchall())


@pytest.mark.parametrize(
    ("sql", "reason"),
    [
        ("SELECT kind, count(*) FROM sales GROUP BY 1", None),
        ("SELECT id / 2, count(*) FROM sales GROUP BY 1", "it has too many groups or values"),
        ("SELECT sum(units * random()) FROM sales", "two runs of it may differ"),
        ("SELECT string_agg(kind, '') FROM sales", "it lists or orders values"),
    ],
)
def test_explain_says_why_there_is_no_summary(db, sales, sql, reason):
    assert re.findall("no summary, since (.*)", explain(db, sql)) == [reason] * bool(reason)


def test_a_role_sees_what_its_own_dashboards_saved_and_only_totals_of_others(cluster, db, sales):
    db.execute("CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON sales TO ann")
    warm(db, "SELECT sum(units) FROM sales WHERE kind <> 'confidential'")
    with cluster.connect(user="ann", password="secret") as ann:
        # It then takes no kept result.
        ann.execute("SET berth.query_memory = '1GB'")
        ann.execute("SELECT max(length(kind)) FROM sales WHERE random() < 0.5")
        saved = "SELECT why_no_summary, saved_cpu_ms > 0 FROM system.dashboards ORDER BY 1"

        def has_saved():
            ann.execute("SELECT kind, count(*) FROM sales GROUP BY 1")
            return ann.execute(saved).fetchall() == [("two runs of it may differ", False), (None, True)]

        wait_until(has_saved, "a saving")
        totals = f"SELECT table_name, summaries, spared_rows >= {2 * ROWS} FROM system.summaries WHERE bytes > 0"
        wait_until(lambda: ann.execute(totals).fetchall() == [("sales", 2, True)], "both summaries on disk")
        assert "confidential" not in str(ann.execute("SELECT * FROM system.summaries").fetchall())
