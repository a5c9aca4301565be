"""The gate before planning, on a real cluster. How many pages it saves is for the simulation, and `bench/run overload`."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from cluster import Cluster, ask, settings, wait_until

TILE = "SELECT count(*) FROM t a, t b WHERE md5((a.x + b.x)::text) <> ''"
SHED = "more queries arrive than the cluster can answer"
CLIENTS = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = settings("threads=1", "running-max=2 waiting-max=32")
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, flags=flags) as cluster:
        cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT generate_series(1, 400) AS x")
        cluster.sql("CREATE TABLE keyed (id int PRIMARY KEY); INSERT INTO keyed VALUES (1)")
        cluster.sql("CREATE USER ann PASSWORD 'ann'; GRANT SELECT ON t, keyed TO ann")
        cluster.sql("ALTER ROLE ann SET berth.query_cache TO off")
        yield cluster
    assert not cluster.panics()


def test_an_overload_is_shed_and_answers_stay_right(cluster):
    stop, shed, answered = threading.Event(), threading.Event(), threading.Event()

    def client(number):
        with cluster.connect(user="ann", password="ann") as db:
            turn = 0
            while not stop.is_set():
                turn += 1
                db.execute(f"SET berth.page = 'page {number} {turn}'")
                try:
                    assert db.execute(TILE).fetchall() == [(160_000,)]
                    if shed.is_set():
                        answered.set()
                except psycopg.errors.InsufficientResources as error:
                    if SHED in str(error):
                        shed.set()
                    stop.wait(0.1)

    with ThreadPoolExecutor(CLIENTS) as pool, cluster.connect(user="ann", password="ann") as program:
        assert ask(program, "SELECT id FROM keyed WHERE id = 1") == [(1,)]
        clients = [pool.submit(client, number) for number in range(CLIENTS)]
        try:
            wait_until(answered.is_set, "an answer beside refusals at the gate", timeout=180)
            for key in range(2, 8):
                try:
                    assert program.execute(f"SELECT id FROM keyed WHERE id = {key}").fetchall() == []
                except psycopg.errors.InsufficientResources as error:
                    # Admission, with its room for two, may still refuse it.
                    assert SHED not in str(error), "the gate has refused a lookup"
            # Another role has a gate of its own.
            assert cluster.sql("SELECT count(*) FROM system.workers") == [(1,)]
        finally:
            stop.set()
        for each in clients:
            each.result()
    [coordinator] = cluster.coordinators
    wait_until(lambda: not coordinator.metric("berth_group_queries_waiting"), "no query to wait")
    with cluster.connect(user="ann", password="ann") as db:
        assert ask(db, TILE) == [(160_000,)]


def is_shed(db, sql):
    """By the gate. The queue behind it has little room, and may refuse anything."""
    try:
        db.execute(sql)
    except psycopg.errors.InsufficientResources as error:
        return SHED in str(error)
    return False


@pytest.fixture
def shed_pages(cluster):
    """Keeps the gate shedding, and lists the names that it has refused."""
    stop, pages = threading.Event(), []

    def client():
        with cluster.connect() as db:
            db.execute("SET berth.query_cache = off")
            while not stop.wait(0.1):
                db.execute(f"SET berth.page = '{(page := uuid.uuid4())}'")
                if is_shed(db, TILE):
                    pages.append(page)

    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(client) for _ in range(CLIENTS)]
        try:
            wait_until(lambda: pages, "a refusal at the gate", timeout=180)
            yield pages
        finally:
            stop.set()
        for each in clients:
            each.result()


@pytest.fixture(scope="module")
def resumed_load(cluster, tmp_path_factory):
    file = tmp_path_factory.mktemp("files") / "a.csv"
    file.write_text("n\n1\n")
    cluster.sql("CREATE TABLE loaded (n int) WITH (buckets = 1)")
    cluster.sql(sql := f"COPY loaded FROM '{file}' (FORMAT csv, HEADER, RESUME done)")
    return sql


@pytest.mark.parametrize("query", ["list of files", "defaults"])
def test_the_queries_that_a_load_needs_pass(cluster, resumed_load, shed_pages, query):
    sql = {
        "list of files": resumed_load,
        # As `berth load` draws them for lines of JSON.
        "defaults": "SELECT v, count(*) FROM (SELECT extract(year FROM now()) AS v FROM generate_series(1, 9)) d GROUP BY 1",
    }[query]
    with cluster.connect() as db:

        def passes_where_a_tile_does_not():
            db.execute(f"SET berth.page = '{shed_pages[-1]}'")
            assert not is_shed(db, sql)
            return is_shed(db, TILE)

        wait_until(passes_where_a_tile_does_not, "the page's tile to be refused")


def test_a_wide_range_does_not_pass_as_a_lookup(cluster, shed_pages):
    """The gate refuses only a few of the queries that name no page, so many clients try, each with a text of its own."""

    def is_range_shed(number):
        sql = f"SELECT count(*) AS n{number} FROM keyed WHERE id BETWEEN 1 AND {{}}"
        with cluster.connect() as db:
            # Only an answer shows that the text has been taken for a lookup.
            return ask(db, sql.format(1)) == [(1,)] and is_shed(db, sql.format(1_000_000))

    with ThreadPoolExecutor(CLIENTS) as pool:
        wait_until(lambda: any(list(pool.map(is_range_shed, range(CLIENTS)))), "the gate to refuse a range")


def test_anybody_may_name_a_page(cluster):
    with cluster.connect(user="ann", password="ann") as db:
        db.execute("SET berth.page = 'sales 7'")
        assert ask(db, "SHOW berth.page") == [("sales 7",)]
        assert ask(db, f"SET berth.page = '{'x' * 5000}'") == ask(db, "SET berth.query_cache = 'perhaps'")
        db.execute("RESET berth.page")
        assert ask(db, "SHOW berth.page") == [("",)]
