"""Whatever a materialized view is, it changes no answer, ends no node, holds up nobody and tells nobody a secret."""

import contextlib
import itertools
import shutil
import time
from pathlib import Path

import pytest

from cluster import ask, memory_limit, settings, wait_until

PASSWORD = "a long enough password"
SLOW = "SELECT sum(levenshtein(repeat(s, 700), repeat(reverse(s), {}))) FROM {}"
TEXTS = "CREATE TABLE {} WITH (buckets = 1) AS SELECT md5(n::text) AS s FROM generate_series(1, 15000) g(n)"

pytestmark = pytest.mark.usefixtures("uncached")


def await_built(db, name):
    built = "SELECT 1 FROM system.views WHERE name = %s AND built = 1 AND rows > 0"
    wait_until(lambda: ask(db, built, [name]), f"{name} to be built")


def explain(db, sql):
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN {sql}"))


def without_views(cluster, sql):
    with cluster.connect(options="-c berth.view_rewrite=off -c berth.query_cache=off") as db:
        return db.execute(sql).fetchall()


def analyst(cluster, name):
    cluster.sql(f"CREATE USER {name} PASSWORD '{PASSWORD}'; CREATE SCHEMA AUTHORIZATION {name}")
    return cluster.connect(user=name, password=PASSWORD)


def cpu_s(pid):
    """With that of its children, whether or not they have ended."""
    stats = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            stats[int(path.parent.name)] = path.read_text().rpartition(") ")[2].split()
    return sum(sum(map(int, stat[11:15])) for own, stat in stats.items() if pid in (own, int(stat[1]))) / 100


def cores(node):
    """About how many it keeps busy."""
    before = cpu_s(node.pid)
    time.sleep(1)
    return cpu_s(node.pid) - before


def test_rollups_hold_the_default_that_the_table_has_now(cluster, db):
    make = """CREATE TABLE fees (id BIGINT, k INTEGER) WITH (buckets = 1);
              INSERT INTO fees SELECT n, n % 2 FROM generate_series(1, 10000) g(n); ALTER TABLE fees ADD fee INT DEFAULT """
    sql = "SELECT k, sum(fee) FROM fees GROUP BY k ORDER BY k"
    view = f"CREATE MATERIALIZED VIEW by_k AS {sql}"

    def check(fee):
        await_built(db, "by_k")
        wait_until(lambda: ": used" in explain(db, sql), "the view to be used")
        assert ask(db, sql) == ask(db, "SELECT * FROM by_k ORDER BY k") == [(0, 5000 * fee), (1, 5000 * fee)]

    db.execute(f"{make} 1; {view}")
    check(1)
    db.execute(f"BEGIN; DROP TABLE fees CASCADE; {make} 100; {view}; COMMIT")
    check(100)
    # The table is replaced by a transaction that has not seen the view.
    with cluster.connect() as other:
        db.execute("DROP MATERIALIZED VIEW by_k")
        other.execute(f"BEGIN; DROP TABLE fees; {make} 7")
        db.execute(view)
        check(100)
        other.execute("COMMIT")
    check(7)


def test_a_view_does_not_come_to_stand_on_a_column_of_another_type(cluster, db):
    db.execute("CREATE TABLE spans (length INTERVAL)")
    with cluster.connect() as other:
        other.execute("BEGIN; DROP TABLE spans; CREATE TABLE spans (length TEXT)")
        db.execute("CREATE MATERIALIZED VIEW counted AS SELECT count(length) FROM spans")
        assert ask(other, "COMMIT") == "2BP01"


@pytest.mark.parametrize("before, after", [("TEXT", "CHAR(5)"), ("CHAR(3)", "TEXT"), ("CHAR(3)", "CHAR(6)")])
def test_a_column_that_a_view_reads_keeps_its_length(db, before, after):
    db.execute(f"CREATE TABLE harbours (code {before}, unread {before})")
    try:
        db.execute("CREATE MATERIALIZED VIEW code_bytes AS SELECT sum(octet_length(code)) AS n FROM harbours")
        assert ask(db, f"ALTER TABLE harbours ALTER code TYPE {after}") == "2BP01"
        assert ask(db, f"ALTER TABLE harbours ALTER code TYPE {before}, ALTER unread TYPE {after}") is None
    finally:
        db.execute("DROP TABLE harbours CASCADE")


def test_the_error_of_a_view_is_shown_only_to_those_who_may_read_its_tables(cluster, db):
    make = "CREATE TABLE {} WITH (buckets = 1) AS SELECT n AS id, '{}' || n AS name FROM generate_series(1, 500) g(n)"
    with analyst(cluster, "ann") as ann:
        db.execute(f"{make.format('people', 'secret ')}; {make.format('claims', 'private ')}")
        db.execute(f"DROP TABLE people; {make.format('people', '')}; GRANT SELECT, INSERT ON people, claims TO ann")
        for table in ("people", "claims"):
            ann.execute(f"CREATE MATERIALIZED VIEW ann.{table}_77 AS SELECT max(name::int) FROM {table} WHERE id = 77")
        db.execute("CREATE MATERIALIZED VIEW hidden AS SELECT count(*) FROM people WHERE name <> 'a password'")
        errors = "SELECT name, error FROM system.views ORDER BY 1"
        wait_until(lambda: "private 77" in str(ask(ann, errors)), "the build to fail")
        await_built(db, "ann.people_77")
        db.execute("REVOKE SELECT ON claims FROM ann")
        assert ask(ann, errors) == [("ann.claims_77", None), ("ann.people_77", None)]
        assert "secret" not in str(ask(db, errors)) and "private 77" in str(ask(db, errors))

        sql = "SELECT count(*) FROM people"
        assert "a password" in explain(db, sql)
        for plan in (explain(ann, sql), explain(ann, f"ANALYZE {sql}")):
            assert "View ann.people_77: not used" in plan and "hidden" not in plan and "a password" not in plan


def test_views_that_are_slow_to_bind_do_not_slow_other_queries(start_cluster):
    cluster, value = start_cluster(workers=1), "max(amount)"
    for level in range(12):
        value = f"({value} BETWEEN {level} AND min(amount))::int"
    with cluster.connect() as db:
        db.execute("CREATE TABLE t AS SELECT n % 3 AS region, n AS amount FROM generate_series(1, 1000) g(n)")
        for number in range(12):
            db.execute(f"CREATE MATERIALIZED VIEW v{number} AS SELECT region, {value} + {number} FROM t GROUP BY 1")
    [coordinator] = cluster.coordinators
    creating = cpu_s(coordinator.pid)
    coordinator.restart()
    with cluster.connect() as db:
        wait_until(lambda: ask(db, "SELECT min(built) FROM system.views") == [(1,)], "the views to be built")
        wait_until(lambda: cores(coordinator) < 0.2, "the coordinator to be idle")
        before = cpu_s(coordinator.pid)
        assert ask(db, "SELECT count(*) FROM t WHERE region > -1") == [(1000,)]
        assert cpu_s(coordinator.pid) - before < creating / 10


def test_no_view_ends_a_worker_or_fills_it(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=128MiB cache=32MiB", coordinator="memory=8GiB"))

    def chained(queries, step):
        first = "SELECT k, a.s || b.s AS v FROM facts a JOIN facts b USING (k)"
        steps = "".join(f", c{n + 1} AS (SELECT k, {step} FROM c{n})" for n in range(queries))
        return f"WITH c0 AS ({first}){steps} SELECT k, count(v) FROM c{queries} GROUP BY k"

    measures = ", ".join(f"max(length(a) + {n}) m{n}" for n in range(50))
    wide = f"SELECT {measures} FROM (SELECT s || repeat('x', 1000000) a FROM facts) x"
    deep = "v" + " || 'a'" * 120 + " AS v"
    with cluster.connect() as db, memory_limit(cluster.workers, 128 + 32 + 256) as killed:
        db.execute("CREATE TABLE facts AS SELECT n AS id, n AS k, 'x' AS s FROM generate_series(1, 1000) g(n)")
        for number, sql in enumerate([chained(21, deep), chained(24, deep), wide]):
            assert ask(db, f"CREATE MATERIALIZED VIEW v{number} AS {sql}") in (None, "0A000", "54001")
        db.execute("CREATE TABLE last WITH (buckets = 1) AS SELECT id FROM facts")
        db.execute("CREATE MATERIALIZED VIEW plain AS SELECT count(*) FROM last")
        await_built(db, "plain")
        assert ask(db, "SELECT count(*) FROM v0") == [(1000,)]
    assert not killed and cluster.workers[0].is_running()


def test_a_slow_view_holds_up_no_other_and_stops_when_it_is_dropped(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="threads=2"))
    [worker] = cluster.workers
    with cluster.connect() as db:
        db.execute(f"{TEXTS.format('texts')}; {TEXTS.format('others')}")
        for number in range(3):
            db.execute(f"CREATE MATERIALIZED VIEW slow{number} AS {SLOW.format(700 + number, 'texts')}")
        db.execute("CREATE MATERIALIZED VIEW first AS SELECT count(*) FROM others")
        wait_until(lambda: cores(worker) > 0.2, "the slow builds to begin")
        db.execute("CREATE MATERIALIZED VIEW second AS SELECT max(s) FROM others")
        await_built(db, "first")
        await_built(db, "second")
        db.execute(f"BEGIN; CREATE MATERIALIZED VIEW undone AS {SLOW.format(800, 'others')}; ROLLBACK")
        db.execute("DROP MATERIALIZED VIEW slow0, slow1, slow2")
        wait_until(lambda: all(cores(worker) < 0.1 for _ in range(3)), "the builds to stop")


def test_a_worker_that_keeps_ending_while_it_builds_a_view_leaves_that_view_alone(start_cluster):
    cluster = start_cluster(workers=1)
    [worker] = cluster.workers
    with cluster.connect() as db:
        db.execute(f"{TEXTS.format('texts')}; CREATE MATERIALIZED VIEW fatal AS {SLOW.format(700, 'texts')}")
        for runs in (1, 2):
            marks = worker.data_dir / "rollups"
            wait_until(lambda n=runs, at=marks: n in [it.stat().st_size for it in at.glob("*.building")], "a build")
            worker.restart()
        wait_until(lambda: "ended twice" in str(ask(db, "SELECT error FROM system.views")), "it to be left alone")
        db.execute("CREATE MATERIALIZED VIEW harmless AS SELECT count(*) FROM texts")
        await_built(db, "harmless")
        wait_until(lambda: cores(worker) < 0.1, "the worker to be idle")


def records_in(pack):
    """Where they lie, if each frame has one."""
    end = 0
    while end < len(pack):
        start = end + 8 + int.from_bytes(pack[end : end + 4], "little")
        # Its length is a varint, after the frame's header, the number of labels and a key.
        low, high = pack[end + 25 : end + 27]
        end = start + (low if low < 128 else low - 128 + 128 * high)
        yield slice(start, end)
    assert end == len(pack)


def test_queries_carry_on_without_lost_rollups_and_believe_none_that_is_anothers(start_cluster):
    cluster = start_cluster(workers=1)
    [worker], sql, right = cluster.workers, "SELECT count(*), sum(id) FROM t", [(100_000, 5_000_050_000)]
    with cluster.connect() as db:
        db.execute(
            "CREATE TABLE t WITH (buckets = 16) AS SELECT n AS id, n % 3 AS k FROM generate_series(1, 100000) g(n)"
        )
        db.execute("VACUUM t")
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT k, sum(id) FROM t GROUP BY k")
        await_built(db, "v")
        folder = worker.data_dir / "rollups"
        size = sum(path.stat().st_size for path in folder.glob("*.pack"))
        shutil.rmtree(folder)
        assert all(ask(db, sql) == right for _ in range(20))
        wait_until(lambda: sum(path.stat().st_size for path in folder.glob("*.pack")) == size, "all to be built again")
        worker.kill()
        [pack] = folder.glob("*.pack")
        contents = bytearray(pack.read_bytes())
        one, other = next(
            (one, other)
            for one, other in itertools.combinations(records_in(contents), 2)
            if len(contents[one]) == len(contents[other]) and contents[one] != contents[other]
        )
        contents[other] = contents[one]
        pack.write_bytes(contents)
        worker.start()
        await_built(db, "v")
        assert ask(db, sql) == right


@pytest.fixture(scope="module")
def sales(cluster):
    cluster.sql("""
        CREATE TABLE sales (shop INTEGER, total INTEGER, units INTEGER, note TEXT, drift FLOAT8) WITH (buckets = 2);
        INSERT INTO sales SELECT n % 4, n % 7, n % 4, CASE n % 4 WHEN 0 THEN 'test' ELSE '2020-01-01' END,
               round((n % 3 - 1) * 0.4::float8) FROM generate_series(1, 6000) g(n);
        CREATE TABLE open_shops (shop INTEGER) WITH (replicated = true); INSERT INTO open_shops VALUES (1), (2), (3)""")


def answer_beside(cluster, db, view, sql):
    """Checks it, and says whether the view gave it."""
    db.execute(f"DROP MATERIALIZED VIEW IF EXISTS summary; CREATE MATERIALIZED VIEW summary AS {view}")
    assert ask(db, sql) == without_views(cluster, sql)
    return ": used" in explain(db, sql)


@pytest.mark.parametrize(
    ("measure", "is_safe"),
    [
        ("sum(total / units) FILTER (WHERE total > 0)", False),
        ("sum(CASE WHEN total > 0 THEN total / units END)", False),
        ("sum(CASE WHEN units <> 0 OR total > 0 THEN total / units END)", False),
        ("sum(coalesce(total / units, 0))", False),
        ("sum(total / nullif(units, 1))", False),
        ("sum(total::numeric(9, 2) % units)", False),
        ("max(to_date(note, 'YYYY-MM-DD'))", False),
        ("max(make_date(2020, units, 1))", False),
        ("max(split_part(note, '-', units))", False),
        ("sum(total / nullif(units, 0))", True),
        ("sum(total / units) FILTER (WHERE units > 0)", True),
        ("sum(CASE WHEN units = 0 THEN 0 ELSE total / units END)", True),
        ("count(*) FILTER (WHERE units <> 0 AND total / units > 1)", True),
        ("max(upper(note) || total / 2)", True),
    ],
)
def test_a_view_computes_nothing_that_may_fail_for_rows_that_a_join_drops(cluster, db, sales, measure, is_safe):
    view, sql = (
        f"SELECT shop, {measure} FROM sales GROUP BY 1",
        f"SELECT {measure} FROM sales JOIN open_shops USING (shop)",
    )
    assert answer_beside(cluster, db, view, sql) == is_safe


def test_a_view_keeps_the_places_of_an_average_and_the_sign_of_a_zero(cluster, db, sales):
    average = "SELECT shop, avg(total::numeric(38, 20)) FROM sales GROUP BY shop ORDER BY 1"
    assert answer_beside(cluster, db, average, average)
    view = "SELECT drift, count(*) FROM sales GROUP BY drift"
    assert answer_beside(cluster, db, view, "SELECT abs(drift) + 1, count(*) FROM sales WHERE drift < 1 GROUP BY 1")
    for sql in ["count(*) FROM sales WHERE drift::text = '-0'", "count(*) FROM sales WHERE atan2(drift * 2, -1) < 0"]:
        assert not answer_beside(cluster, db, view, f"SELECT {sql}")
