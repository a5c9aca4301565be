"""Workers with far less memory and cache than their tables. A query spills or fails with 53200."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg
import pytest

import abandon
from cluster import Cluster, wait_until

MEMORY_MIB, CACHE_MIB = 64, 16
# The program, its threads, its pages on their way, and what the allocator keeps.
OVERHEAD_MIB = 256

# About 1.3 GB when decoded, and each worker holds all of it.
ROWS = 4_000_000
WIDE = "SELECT n AS id, (n * 7919) % {rows} AS other, repeat(md5(CAST(n AS VARCHAR)), 10) AS body"
MUST_ANSWER = {
    "scan": "SELECT count(*), min(body), max(body) FROM wide",
    "top": "SELECT id FROM wide ORDER BY body DESC LIMIT 5",
    "colocated_join": "SELECT count(*), max(b.body) FROM wide a JOIN wide b ON a.id = b.id AND a.body <= b.body",
    "shuffle_join": "SELECT count(*) FROM wide a JOIN wide b ON a.other = b.id AND a.body < b.body",
    "many_groups": "SELECT count(*), max(n) FROM (SELECT body, count(*) AS n FROM wide GROUP BY body) groups",
}
MAY_REFUSE = {
    "sort": "SELECT id FROM wide ORDER BY body LIMIT 1 OFFSET 3000000",
    "one_window": "SELECT max(id + place) FROM (SELECT id, rank() OVER (ORDER BY body) AS place FROM wide) ranked",
    "one_group": "SELECT length(string_agg(body, '')) FROM wide",
}
LAST_BODY = (
    "SELECT max(length(last)) * 10000 FROM (SELECT max(body) OVER ({frame}) AS last FROM wide WHERE id < 10000) t"
)


def rows(first, last):
    return f"{WIDE.format(rows=ROWS)} FROM generate_series({first}::bigint, {last}) AS numbers(n)"


@pytest.fixture(scope="module")
def reference():
    with duckdb.connect(config={"threads": 2}) as db:
        db.execute(f"CREATE TABLE wide AS {rows(0, ROWS - 1)}")
        return {name: db.execute(sql).fetchall() for name, sql in (MUST_ANSWER | MAY_REFUSE).items()}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = [f"memory={MEMORY_MIB}MiB", f"cache={CACHE_MIB}MiB", "threads=2"]
    flags = [word for setting in settings for word in ("--worker-set", setting)]
    # Admission would keep queries apart that are meant to compete for memory.
    flags += ["--coordinator-set", "work-in-flight=1h", "--coordinator-set", "wait-max=10m"]
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, flags=flags) as cluster:
        cluster.sql("CREATE TABLE wide (id BIGINT, other BIGINT, body VARCHAR) WITH (buckets = 256)")
        for first in range(0, ROWS, ROWS // 4):
            cluster.sql(f"INSERT INTO wide {rows(first, first + ROWS // 4 - 1)}")
        yield cluster
    assert not cluster.panics()


@pytest.fixture(autouse=True)
def memory_is_given_back(cluster):
    yield
    wait_until(lambda: not abandon.holdings(cluster.workers), "all memory to be given back")


def answer_or_refusal(cluster, sql):
    try:
        return cluster.sql(sql)
    except psycopg.errors.OutOfMemory:
        return "53200"


@pytest.mark.parametrize("name", MUST_ANSWER)
def test_work_that_can_be_divided_is_answered(cluster, reference, name):
    assert cluster.sql(MUST_ANSWER[name]) == reference[name]


@pytest.mark.parametrize("name", MAY_REFUSE)
def test_other_work_spills_or_is_refused(cluster, reference, name):
    assert answer_or_refusal(cluster, MAY_REFUSE[name]) in (reference[name], "53200")


@pytest.mark.usefixtures("uncached")
def test_the_limit_is_for_all_queries_together(cluster, reference):
    names = ["shuffle_join", "many_groups", "colocated_join"] * 2
    with ThreadPoolExecutor(len(names)) as pool:
        answers = pool.map(lambda name: answer_or_refusal(cluster, MUST_ANSWER[name]), names)
        assert all(answer in (reference[name], "53200") for name, answer in zip(names, answers))


@pytest.mark.parametrize(
    "gathered",
    [
        LAST_BODY.format(frame="ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"),
        "SELECT length(string_agg(body, '')) FROM wide WHERE id < 10000",
    ],
    ids=["window", "string_agg"],
)
def test_a_query_has_a_limit_of_its_own(cluster, gathered):
    with cluster.connect() as db:
        assert db.execute(gathered).fetchall() == [(3_200_000,)]
        db.execute("SET berth.query_memory = '1MB'")
        with pytest.raises(psycopg.errors.OutOfMemory, match="1024 KiB"):
            db.execute(gathered)


def test_a_window_that_need_hold_no_frame_is_answered_within_a_small_limit(cluster):
    with cluster.connect() as db:
        db.execute("SET berth.query_memory = '1MB'")
        assert db.execute(LAST_BODY.format(frame="")).fetchall() == [(3_200_000,)]


def test_a_lane_that_has_given_rows_is_still_divided_and_gives_none_twice(start_cluster):
    with start_cluster(workers=1, flags=["--worker-set", "threads=1"]).connect() as db:
        db.execute("CREATE TABLE t (id BIGINT, body TEXT) WITH (buckets = 32)")
        db.execute("INSERT INTO t SELECT n, repeat(md5(n::TEXT), 30) FROM generate_series(1, 20000) t(n)")
        db.execute("SET berth.query_memory = '4MB'")
        join = "SELECT -b.id FROM t a JOIN t b ON a.id = b.id AND a.body <= b.body"
        ids = [id for (id,) in db.execute(f"SELECT id FROM t UNION ALL {join}")]
    assert sorted(ids) == [id for id in range(-20000, 20001) if id]


def test_a_scan_of_very_long_values_holds_few_of_them(cluster):
    """The last test of this file looks at what it took."""
    cluster.sql("CREATE TABLE documents (id BIGINT, body TEXT) WITH (buckets = 8)")
    for first in range(0, 18_000, 1500):
        numbers = f"generate_series({first}, {first + 1499}) AS numbers(n)"
        cluster.sql(f"INSERT INTO documents SELECT n, repeat(md5(n::TEXT), 2000) FROM {numbers}")
    assert cluster.sql("SELECT count(*), length(max(body)) FROM documents") == [(18_000, 64_000)]


def test_buffers_that_wait_for_a_reader_count_against_the_limit(cluster):
    with cluster.connect() as db:
        # Without the order, the workers would make only what the client is about to read.
        result = db.cursor().stream("SELECT body FROM wide WHERE id < 1000000 ORDER BY id")
        next(result)
        held = abandon.holdings(cluster.workers).values()
        assert sum(entry["bytes"] for entries, _ in held for entry in entries if entry["kind"] == "buffer") > 3 * (
            MEMORY_MIB << 20
        )
        assert all(reserved <= MEMORY_MIB << 20 for _, reserved in held)
        assert sum(1 for _ in result) == 999_999


def test_no_worker_was_ever_far_over_its_limits(cluster):
    """Over all the tests above."""
    peak_bytes = max(node.metric("berth_process_peak_resident_bytes") for node in cluster.workers)
    assert peak_bytes / 2**20 < MEMORY_MIB + CACHE_MIB + OVERHEAD_MIB
