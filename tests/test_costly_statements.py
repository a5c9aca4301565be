"""Short statements that cost much keep to their node's memory, their group's limits and their timeout."""

from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import psycopg
import pytest

from cluster import ask, memory_limit, settings, wait_until
from known_bugs import expect, known_bug

# A coordinator's memory, and the room that it has beyond that.
MOST_MIB = 256 + 256
HUGE = ["1e131000"] * 10_000


@pytest.fixture
def small(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="threads=1", coordinator="memory=256MiB"))
    with memory_limit(cluster.coordinators, MOST_MIB) as killed:
        yield cluster
    assert not killed


def member_of(cluster, limits):
    cluster.sql("CREATE ROLE member LOGIN PASSWORD 'not-a-secret-at-all'")
    cluster.sql(f"CREATE RESOURCE GROUP limited WITH ({limits})")
    cluster.sql("ALTER ROLE member SET berth.resource_group = 'limited'")
    return lambda: cluster.connect(user="member", password="not-a-secret-at-all")


def test_cpu_time_stops_a_slow_window(small):
    small.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT i, random() AS v FROM generate_series(1, 400000) i")
    small.sql("GRANT SELECT ON t TO PUBLIC")
    with member_of(small, "cpu_time = '1s'")() as db:
        db.execute("SET statement_timeout = '60s'")
        moving = "SELECT median(v) OVER (ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS m FROM t"
        with pytest.raises(psycopg.Error, match="CPU|cpu_time"):
            db.execute(f"SELECT sum(m) FROM ({moving}) w")


@pytest.mark.parametrize(
    "endless",
    [
        "SELECT count(*) FROM generate_series(1, 1000000000000) i WHERE i % 7 = {}",
        "WITH RECURSIVE r (n) AS (SELECT {}::bigint UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r",
    ],
)
def test_concurrency_binds_a_long_query_of_no_table(small, endless):
    connect = member_of(small, "concurrency = 1, wait = '1s'")
    with connect() as first, connect() as second:
        first.pgconn.send_query(endless.format(0).encode())
        running = "SELECT count(*) FROM system.queries WHERE user_name = 'member' AND state = 'running'"
        wait_until(lambda: small.sql(running) == [(1,)], "the first query runs")
        second.execute("SET statement_timeout = '30s'")
        seen = ask(second, endless.format(1)), ask(second, "SELECT count(*) FROM generate_series(1, 10)")
        first.close()
        assert seen == ("53000", [(10,)])


SLOW = "levenshtein(repeat(md5(n::text), 700), repeat(md5((-n)::text), 7))"


def test_concurrency_binds_queries_that_only_seemed_trivial(small):
    connect = member_of(small, "concurrency = 1, wait = '1s'")
    with connect() as first, connect() as second, ThreadPoolExecutor() as pool:
        slow = lambda db, start: pool.submit(ask, db, f"SELECT sum({SLOW}) FROM generate_series({start}, 90000) n")
        done = wait([slow(first, 1), slow(second, 2)], 40, FIRST_COMPLETED).done
        first.cancel(), second.cancel()
    assert [it.result() for it in done] == ["53000"]


def test_cpu_time_stops_a_last_step_on_the_coordinator(small):
    connect = member_of(small, "cpu_time = '2s'")
    small.sql("CREATE TABLE t WITH (buckets = 8) AS SELECT -n AS id, n FROM generate_series(1, 30000) n")
    small.sql("GRANT SELECT ON t TO member")
    with connect() as db, pytest.raises(psycopg.errors.QueryCanceled, match="cpu_time"):
        db.execute("SET statement_timeout = '60s'")
        db.execute(f"SELECT sum({SLOW}) FROM (SELECT row_number() OVER (ORDER BY n) AS n FROM t) numbered")


def test_a_costly_write_that_finds_no_room_is_told_that_the_cluster_is_busy(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="threads=1", coordinator="wait-max=1s"))
    cluster.sql("CREATE TABLE t AS SELECT * FROM generate_series(1, 2000000) n; CREATE TABLE sums (total BIGINT)")

    def write(number):
        with cluster.connect(options="-c statement_timeout=12s") as db:
            return ask(db, f"INSERT INTO sums SELECT count(*) FROM t a, t b WHERE (a.n + b.n) % 97 = {number}")

    assert set(ThreadPoolExecutor(30).map(write, range(30))) == {"53000", "57014"}


def test_a_long_json_path_frees_its_thread_at_the_timeout(small):
    small.sql("CREATE TABLE t AS SELECT (repeat('[', 500000) || repeat(']', 500000))::json AS document")
    with small.connect() as db:
        db.execute("SET statement_timeout = '5s'")
        assert ask(db, "SELECT document #>> string_to_array(repeat('0,', 99999) || '0', ',') FROM t") == "57014"
        db.execute("SET statement_timeout = '40s'")
        assert ask(db, "SELECT length(document::text) FROM t") == [(1_000_000,)]


def test_long_boolean_arrays_pass_through_a_coordinator(small):
    small.sql("CREATE TABLE t WITH (buckets = 2) AS SELECT generate_series(1, 3000) AS id")

    def read(_):
        with small.connect() as db:
            db.execute("BEGIN; DECLARE flags CURSOR FOR SELECT id, array_repeat(id > 5, 200000) FROM t")
            return db.execute("MOVE ALL IN flags").statusmessage

    assert list(ThreadPoolExecutor(2).map(read, range(2))) == ["MOVE 3000"] * 2


def test_the_digits_of_an_exponent_are_charged(small):
    with small.connect() as db:
        assert ask(db, "SELECT cardinality(%s::numeric[])", ["{" + ",".join(HUGE) + "}"]) == "53200"
        assert ask(db, "SELECT length(%s::numeric::text)", HUGE[:1]) == [(131_001,)]
        db.execute("CREATE TABLE t (k INT, n NUMERIC); SET statement_timeout = '2s'")
        assert ask(db, "INSERT INTO t (n) VALUES " + ",".join(f"('{number}')" for number in HUGE)) in ("57014", "53200")


def test_lookups_in_a_wide_table_leave_little_behind(small):
    columns = ", ".join(f"answer_to_question_{n} INT" for n in range(1000))
    small.sql(f"CREATE TABLE wide (id INT, {columns}) WITH (buckets = 1); INSERT INTO wide (id) VALUES (0)")

    def size_after(ids):
        with small.connect() as db:
            for wanted in ids:
                db.execute(f"SELECT id FROM wide WHERE id = {wanted}")
        return small.coordinators[0].anonymous_mib()

    warm = size_after(range(200))
    assert size_after(range(200, 1400)) - warm < 60


def test_the_cache_makes_room_for_many_replicas(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="cache=256MiB"))
    taken_mib = lambda: cluster.workers[0].metric("berth_cache_bytes") / 2**20
    for n in range(3):
        cluster.sql(f"CREATE TABLE t{n} WITH (buckets = 8192) AS SELECT generate_series(1, 30000) AS id")
    wait_until(lambda: taken_mib() > 64, "the replicas to be counted")
    cluster.sql("DROP TABLE t0, t1, t2 PURGE")
    wait_until(lambda: taken_mib() < 8, "their room to be given back")


@known_bug("replicas that outgrow half of a worker's cache take up to 4 kB each beyond its limits")
def test_replicas_count_against_a_workers_memory(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(worker="memory=64MiB cache=16MiB"))
    for n in range(24):
        cluster.sql(f"CREATE TABLE t{n} WITH (buckets = 8192) AS SELECT generate_series(1, 30000) AS id")
    expect((mib := cluster.workers[0].anonymous_mib()) < 64 + 16 + 256, mib)


def test_tables_of_many_buckets_leave_queries_their_memory(start_cluster):
    with start_cluster(workers=1, flags=settings(worker="memory=64MiB cache=16MiB")).connect() as db:
        db.execute(
            "CREATE TABLE notes WITH (buckets = 2) AS SELECT md5(i::text) AS note FROM generate_series(1, 90000) i"
        )
        for n in range(8):
            db.execute(f"CREATE TABLE t{n} WITH (buckets = 8192) AS SELECT generate_series(1, 30000) AS id")
        db.execute("SET statement_timeout = '60s'")
        assert ask(db, "SELECT length(string_agg(note, '')) FROM notes") == [(32 * 90000,)]
