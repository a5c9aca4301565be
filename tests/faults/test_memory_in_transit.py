"""A worker counts what its queries hold outside their operators, so its size does not grow with their number."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, ask, memory_limit, settings, wait_until

ALLOWED_MIB = 384 + 32 + 256
LONG = 40_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    # Admission would keep queries apart that are meant to compete for memory.
    flags = settings("memory=384MiB cache=32MiB threads=4", "memory=8GiB work-in-flight=100h")
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, flags=flags) as cluster:
        with cluster.connect() as db:
            short = "SELECT i, 'x' AS s, md5(i::text) AS body FROM generate_series(1, 2000) i"
            db.execute(f"CREATE TABLE short WITH (buckets = 1) AS {short}")
            many = "SELECT i, md5(i::text) AS body FROM generate_series(1, 400000) i"
            db.execute(f"CREATE TABLE many WITH (buckets = 16) AS {many}")
            db.execute("CREATE TABLE long (id INTEGER, s TEXT) WITH (buckets = 16)")
            for id in range(8):
                with db.cursor().copy("COPY long FROM STDIN") as rows:
                    rows.write(f"{id}\t{'x' * LONG}\n")
            db.execute("VACUUM")
        yield cluster
    assert not cluster.panics()


def at_once(cluster, count, query, timeout="100s", options=""):
    """The outcomes. Small queries are answered meanwhile, and all is given back afterwards."""
    worker = cluster.workers[0]

    def run(_):
        with cluster.connect(options=f"-c berth.query_cache=off -c statement_timeout={timeout} {options}") as db:
            return ask(db, query)

    worker.restart()
    with memory_limit([worker], ALLOWED_MIB) as killed, ThreadPoolExecutor(count) as clients:
        running = [clients.submit(run, n) for n in range(count)]
        with cluster.connect(options="-c berth.query_cache=off") as db:
            while not killed and not all(each.done() for each in running):
                assert ask(db, "SELECT count(*) FROM short WHERE i % 2 = 0") == [(1000,)] or killed
                time.sleep(0.2)
    assert not killed
    wait_until(lambda: worker.metric("berth_transit_bytes") == 0, "all memory to be given back")
    return [each.result() for each in running]


def some_answer(outcomes, answer):
    return answer in outcomes and all(outcome in [answer, "53000"] for outcome in outcomes)


def test_scans_of_long_values(cluster):
    assert some_answer(at_once(cluster, 40, "SELECT sum(length(s)) FROM long"), [(8 * LONG,)])


def test_large_plans(cluster):
    constants = ", ".join(f"'{letter * 10**6}'" for letter in "abcdefghijklmn")
    numbers = "generate_series(1, 9000000000000) n"
    endless = f"SELECT count(*) FROM short, {numbers} WHERE i + n < 0 AND s NOT IN ({constants})"
    assert set(at_once(cluster, 40, endless, timeout="15s")) <= {"53000", "57014"}


MADE = "(SELECT repeat(max(body), 900000) AS long FROM {table}) l"
ENDLESS = {
    "unnested": "SELECT count(*) FROM (SELECT long, unnest(range(0, 100000)) AS n FROM"
    " (SELECT repeat(body, 900000) AS long FROM short WHERE i = 1 OFFSET 0) l) u WHERE strpos(long, 'y' || n) > 0",
    "distinct": "SELECT count(DISTINCT long || i) FROM {table}, " + MADE,
    "sorted": "SELECT long, i FROM {table}, " + MADE + " ORDER BY body {limit}",
}


@pytest.mark.parametrize("case", ENDLESS)
@pytest.mark.parametrize("table, limit, count, timeout", [("short", "", 60, "5s"), ("many", "LIMIT 5000", 30, "8s")])
def test_long_values_that_queries_make(cluster, case, table, limit, count, timeout):
    outcomes = at_once(cluster, count, ENDLESS[case].format(table=table, limit=limit), timeout)
    assert set(outcomes) <= {"53000", "53100", "53200", "57014"}


def test_results_of_long_rows(cluster):
    outcomes = at_once(cluster, 12, "SELECT s FROM long WHERE id < 4")
    lengths = [outcome if isinstance(outcome, str) else [len(s) for (s,) in outcome] for outcome in outcomes]
    assert some_answer(lengths, [LONG] * 4)


def test_shuffles_of_long_rows(cluster):
    joined = "SELECT sum(strpos(a.s, b.s)) FROM long a JOIN short b ON a.id + 1 = b.i WHERE a.id < 3"
    assert some_answer(at_once(cluster, 12, joined, options="-c berth.join=shuffle"), [(3,)])


def test_a_row_that_no_message_can_carry_is_refused_at_once(start_cluster):
    cluster = start_cluster(workers=1, flags=settings("memory=4GiB"))
    with cluster.connect() as db:
        db.execute("CREATE TABLE t WITH (buckets = 1) AS SELECT 'abcdefghij' AS s")
        assert ask(db, "SELECT s, s, s, s, s, s FROM (SELECT repeat(s, 9000000) AS s FROM t OFFSET 0) l") == "53200"
