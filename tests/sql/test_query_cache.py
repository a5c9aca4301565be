"""Cached partial aggregates, and identical queries that run once. `views_and_cache.py` has random ones."""

import itertools
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from cluster import wait_until

YEARS = range(2019, 2025)
ROWS_A_YEAR = 40_000
TREND = """SELECT date_trunc('year', s.at), i.brand, count(*), sum(s.units), count(DISTINCT s.item)
    FROM sales s JOIN items i USING (item) WHERE s.at >= {since} GROUP BY 1, 2 ORDER BY 1, 2"""

# For exact counts. After two runs that mostly missed, a fragment may be split for a while, and most splits use no partials.
KEEP_WHOLE = "SET berth.skew_splitting = 'off'"


def create_sales(cluster):
    cluster.sql(
        """CREATE TABLE sales (id BIGINT, at TIMESTAMPTZ, item INTEGER, units INTEGER, note TEXT)
            WITH (buckets = 2, sort_by = 'at', partition_by = 'at', partition_interval = 'year');
        CREATE TABLE items (item INTEGER, brand TEXT, stock INTEGER) WITH (replicated = true);
        INSERT INTO items SELECT n, 'brand ' || n % 3, 0 FROM generate_series(0, 9) t(n)"""
    )
    for year in YEARS:
        cluster.sql(
            f"""INSERT INTO sales SELECT n, TIMESTAMPTZ '{year}-01-01 00:00+00' + n * INTERVAL '780 seconds', n % 11, n % 7,
            repeat(md5(n::TEXT), 8) FROM generate_series(1, {ROWS_A_YEAR}) t(n)"""
        )
    cluster.vacuum("sales")


@pytest.fixture(scope="module")
def sales(cluster):
    create_sales(cluster)


def analyse(db, sql):
    """Its hits and misses, and the rows that it scanned."""
    plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))
    counts = re.findall(r"cached partials: (\d+) hits for \d+ rows, (\d+) misses", plan)
    hits, misses = (sum(int(each[at]) for each in counts) for at in (0, 1))
    return hits, misses, sum(map(int, re.findall(r"rows scanned (\d+)", plan)))


def warm(db, sql):
    """Returns its hits."""
    wait_until(lambda: (counts := analyse(db, sql))[0] > 0 and counts[1] == 0, "nothing but hits")
    return analyse(db, sql)[0]


def assert_exact(db, sql):
    cached = db.execute(sql).fetchall()
    db.execute("SET berth.query_cache = off")
    assert analyse(db, sql)[:2] == (0, 0)
    assert cached == db.execute(sql).fetchall()
    db.execute("RESET berth.query_cache")
    return cached


def test_a_query_hits_from_its_second_run(db, sales):
    db.execute(KEEP_WHOLE)
    units = itertools.count()

    def hits_at_once():
        sql = f"SELECT item, count(*) FROM sales WHERE units <> {next(units)} GROUP BY 1"
        hits, misses, _ = analyse(db, sql)
        assert hits == 0 < misses
        return analyse(db, sql)[:2] == (misses, 0)

    # A seal may yet be installed between the two.
    wait_until(hits_at_once, "a new query to hit in its second run")


def test_a_window_that_slides_reads_only_its_edge(db, sales):
    warm(db, TREND.format(since="'2019-03-01'"))
    later = TREND.format(since="'2019-03-02'")
    hits, _, scanned = analyse(db, later)
    assert hits > 0 and scanned < 2 * ROWS_A_YEAR
    assert_exact(db, later)


def test_a_window_from_the_clock_hits(db, sales):
    days = db.execute("SELECT current_date - DATE '2019-03-01'").fetchone()[0]
    sql = TREND.format(since=f"now() - INTERVAL '{days} days'")
    wait_until(lambda: analyse(db, sql)[0] > 0, "a hit")


def test_nothing_volatile_is_cached(db, sales):
    sql = "SELECT item, count(*) FROM sales WHERE random() < 0.5 GROUP BY 1"
    assert [analyse(db, sql)[:2] for _ in range(3)] == [(0, 0)] * 3


def test_a_dimension_is_named_by_the_values_that_are_read(db, sales):
    db.execute(KEEP_WHOLE)
    sql = TREND.format(since="'2018-01-01'")
    hits, before = warm(db, sql), assert_exact(db, sql)
    db.execute("UPDATE items SET stock = stock + 1")
    assert analyse(db, sql)[:2] == (hits, 0)
    db.execute("UPDATE items SET brand = 'another' WHERE item = 4")
    assert assert_exact(db, sql) != before


def test_a_delete_costs_only_its_own_row(db, sales):
    db.execute(KEEP_WHOLE)
    sql = TREND.format(since="'2017-01-01'")
    hits, before = warm(db, sql), assert_exact(db, sql)
    db.execute("DELETE FROM sales WHERE id = 1 AND at < '2020-01-01'")
    *counts, scanned = analyse(db, sql)
    assert counts == [hits, 0] and scanned < 100
    assert assert_exact(db, sql) != before


def plans_in_splits(db, sql):
    """Of runs in skew splits, between runs that are whole and have summaries. All give the same answer."""
    expected, plans = db.execute(sql).fetchall(), []
    for turn, splitting in enumerate(["always", "off", "always", "auto", "off"]):
        db.execute(f"SET berth.skew_splitting = '{splitting}'")
        if splitting == "off":
            warm(db, sql)
        # Each with a text of its own, so that no result is kept.
        for n in range(3):
            assert db.execute(f"{sql} LIMIT {100 + 3 * turn + n}").fetchall() == expected
            if splitting == "always":
                plans.append("\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}")))
    return plans


def test_skew_splits_by_rows_take_no_partial_twice(db, sales):
    sql = "SELECT item, count(*), sum(units), max(id) FROM sales WHERE units < 6 GROUP BY 1 ORDER BY 1"
    for plan in plans_in_splits(db, sql):
        assert sum(map(int, re.findall(r"hits for (\d+) rows", plan))) <= len(YEARS) * ROWS_A_YEAR


def test_skew_splits_by_a_key_take_only_partials_of_their_own(cluster, db, sales):
    layout = "buckets = 2, bucket_by = 'id', colocate_with = 'sold'"
    db.execute(f"CREATE TABLE sold WITH ({layout}) AS SELECT * FROM sales")
    db.execute(f"CREATE TABLE returned WITH ({layout}) AS SELECT id, at FROM sales WHERE units > 0")
    cluster.vacuum("sold")
    cluster.vacuum("returned")
    sql = "SELECT item, count(*), max(id) FROM sold JOIN returned USING (id, at) GROUP BY 1 ORDER BY 1"
    assert all("skew splits" in plan for plan in plans_in_splits(db, sql))
    db.execute("SET berth.skew_splitting = 'always'; SET berth.query_memory = '1GB'")
    for change in "DELETE FROM returned WHERE id % 999 = 1", "UPDATE sold SET item = 12 WHERE id % 999 = 2":
        # Each run draws its number of splits, and their workers.
        wait_until(lambda: assert_exact(db, sql) and analyse(db, sql)[0], "a split to hit")
        db.execute(change)
    wait_until(lambda: assert_exact(db, sql) and analyse(db, sql)[0], "a split to hit")


def test_groups_that_hardly_shrink_the_rows_are_not_kept(db, sales):
    sql = "SELECT count(*) FROM (SELECT at, note, count(*) FROM sales GROUP BY 1, 2 HAVING count(*) > 1) t"
    assert [analyse(db, sql)[0] for _ in range(6)] == [0] * 6


def test_hits_return_after_the_workers_that_had_them_are_lost(start_cluster):
    cluster = start_cluster(workers=4)
    create_sales(cluster)
    sql = TREND.format(since="'2019-03-01'")
    with cluster.connect() as db:
        warm(db, sql)
        expected = assert_exact(db, sql)
        max(cluster.workers, key=lambda worker: worker.metric("berth_partial_hits_total")).kill()
        assert [db.execute(sql).fetchall() for _ in range(3)] == [expected] * 3
        warm(db, sql)


class Crowd:
    """Sessions that send one slow query, each once the one before it has arrived."""

    def __init__(self, cluster, pool, sql):
        self.cluster, self.pool, self.sql, self.sent = cluster, pool, sql, 0

    def send(self, *settings):
        db = self.cluster.connect()
        for setting in settings:
            db.execute(f"SET {setting}")
        answer, self.sent = self.pool.submit(self._ask, db), self.sent + 1
        arrived = "SELECT count(*) FROM system.queries WHERE sql = %s AND state <> 'planning'"
        wait_until(lambda: self.cluster.sql(arrived, [self.sql]) == [(self.sent,)], "it to arrive")
        return db, answer

    def _ask(self, db):
        with db:
            try:
                return db.execute(self.sql).fetchall()
            except psycopg.Error as error:
                return error.sqlstate


@pytest.fixture
def crowd(cluster, request):
    """Its query takes a few seconds, and gives the number of ticks."""
    cluster.sql("DROP TABLE IF EXISTS ticks; CREATE TABLE ticks (n INTEGER); INSERT INTO ticks VALUES (1)")
    sql = f"""SELECT count(*) /* {request.node.name} */ FROM ticks
        WHERE n::TEXT < (SELECT max(md5(m::TEXT)) FROM generate_series(1, 12000000) t(m))"""
    with ThreadPoolExecutor(8) as pool:
        yield Crowd(cluster, pool, sql)


def coalesced(cluster):
    return cluster.coordinators[0].metric("berth_coalesced_queries_total")


def test_identical_queries_run_once_unless_their_tables_changed_between(cluster, crowd):
    before = coalesced(cluster)
    answers = [crowd.send()[1]]
    cluster.sql("CREATE TABLE unrelated AS SELECT 1 AS n")
    answers += [crowd.send()[1], crowd.send("berth.query_cache = off")[1]]
    cluster.sql("INSERT INTO ticks VALUES (2)")
    answers += [crowd.send()[1], crowd.send()[1]]
    assert [answer.result() for answer in answers] == [[(1,)]] * 3 + [[(2,)]] * 2
    assert coalesced(cluster) - before == 2


def test_each_of_them_has_its_own_cancel_and_timeout(crowd):
    (leader, led), (follower, followed), (_, patient) = crowd.send(), crowd.send(), crowd.send()
    _, hasty = crowd.send("statement_timeout = '50ms'")
    follower.cancel()
    assert [hasty.result(), followed.result()] == ["57014"] * 2 and not led.done()
    leader.cancel()
    assert [led.result(), patient.result()] == ["57014", [(1,)]]


def test_volatile_queries_are_not_shared(cluster, crowd):
    crowd.sql = crowd.sql.replace("count(*)", "count(*), random()")
    first, second = crowd.send()[1], crowd.send()[1]
    assert first.result() != second.result()


def test_a_result_is_used_again_until_one_of_its_tables_changes(start_cluster, monkeypatch):
    monkeypatch.setenv("BERTH_RESULT_CACHE", "1MiB")
    cluster = start_cluster(workers=3, coordinators=2)
    cluster.sql("CREATE TABLE a AS SELECT 0 AS k, 1 AS n; CREATE TABLE b AS SELECT 0 AS k, 10 AS n")
    cluster.sql("CREATE TABLE other (n INTEGER)")
    sql = "SELECT (SELECT sum(n) FROM a) + (SELECT sum(n) FROM b)"

    def ask():
        before = coalesced(cluster)
        return cluster.sql(sql)[0][0], coalesced(cluster) > before

    assert [ask(), ask()] == [(11, False), (11, True)]
    for change, expected in [
        ("INSERT INTO other VALUES (1)", (11, True)),
        ("UPDATE b SET n = 20", (21, False)),
        ("TRUNCATE a; INSERT INTO a VALUES (0, 2)", (22, False)),
        ("ALTER TABLE a DROP n, ADD n INTEGER DEFAULT 3", (23, False)),
        ("DROP TABLE b; ALTER TABLE other RENAME TO b", (4, False)),
    ]:
        cluster.sql(change, coordinator=1)
        assert ask() == expected, change

    cluster.sql("CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON a, b TO ann")
    with cluster.connect(user="ann", password="secret") as ann:
        before = coalesced(cluster)
        assert [ann.execute(sql).fetchall() for _ in range(2)] == [[(4,)]] * 2 and coalesced(cluster) == before + 1
        cluster.sql("REVOKE SELECT ON b FROM ann", coordinator=1)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute(sql)

    sql = "SELECT repeat('x', 10000) FROM a"
    assert [ask()[1], ask()[1]] == [False, False]
