"""Those that wait for memory in transit never hold all of it, and no page arrives before there is room for it."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import machines
from cluster import ask, memory_limit, settings, wait_until

# Admission would keep queries apart that are meant to compete for memory.
COORDINATOR = "memory=8GiB work-in-flight=100h"
SMALL_COORDINATOR, SMALL_COORDINATOR_MIB = "memory=128MiB threads=4 work-in-flight=100h", 128 + 256


def at_once(cluster, count, query, options=""):
    def run(_):
        with cluster.connect(options=f"-c berth.query_cache=off {options}", connect_timeout=60) as db:
            return ask(db, query)

    with ThreadPoolExecutor(count) as clients:
        return list(clients.map(run, range(count)))


def test_shuffles_whose_inputs_would_fill_their_workers(start_cluster):
    cluster = start_cluster(workers=2, flags=settings("memory=64MiB cache=64MiB threads=2", COORDINATOR))
    rows = "SELECT i, i * 7919 % 8000 AS k, repeat(md5(i::text), 30) AS body FROM generate_series(1, 8000) i"
    cluster.sql(f"CREATE TABLE t WITH (buckets = 8) AS {rows}")
    cluster.sql("VACUUM")
    join = "SELECT count(*), sum(strpos(a.body, b.body)) FROM t a JOIN t b ON a.k = b.i"
    with ThreadPoolExecutor(1) as pool:
        answers, looks = pool.submit(at_once, cluster, 150, join, "-c berth.join=shuffle"), []
        # A wait for memory lasts 20 s. However slow the host is, what is in transit changes sooner unless all wait.
        while not wait([answers], 0.5).done:
            looks.append(tuple(worker.metric("berth_transit_bytes") for worker in cluster.workers))
            if len(looks) >= 30 and len(set(looks[-30:])) == 1 and any(looks[-1]):
                cluster.coordinators[0].kill()
                pytest.fail(f"the workers stand still with {looks[-1]} bytes in transit")
    assert answers.result() == [[(7999, 1)]] * 150
    assert at_once(cluster, 100, join, "-c berth.join=shuffle -c statement_timeout=120s") == [[(7999, 1)]] * 100


def test_a_plan_is_reserved_before_it_is_decoded(start_cluster):
    cluster = start_cluster(workers=1, flags=settings("memory=64MiB cache=16MiB", COORDINATOR))
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS i")

    def unlisted(items):
        listed = ",".join(str(3 * n) for n in range(items))
        return at_once(cluster, 1, f"SELECT count(*) FROM t WHERE i NOT IN ({listed})")[0]

    with memory_limit(cluster.workers, 64 + 16 + 256) as killed:
        assert unlisted(50_000) == [(1,)]
        assert unlisted(400_000) == "53200"
    assert not killed


def test_a_plan_that_finds_no_room_is_sent_again_later(start_cluster):
    cluster = start_cluster(workers=1, flags=settings("memory=64MiB", COORDINATOR))
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS i, 'x' AS s")
    listed = ", ".join(f"'{letter * 10**6}'" for letter in "abcdefghijklmn")
    query = "SELECT count(*) FROM t, generate_series(1, {}) n WHERE i + n < 0 AND s NOT IN (" + listed + ")"
    with cluster.connect() as db, ThreadPoolExecutor(2) as pool:
        endless = pool.submit(ask, db, query.format(9 * 10**12))
        try:
            wait_until(lambda: cluster.workers[0].metric("berth_transit_bytes") > 50 << 20, "the first plan")
            short = pool.submit(cluster.sql, query.format(9))
            wait_until(lambda: cluster.sql("SELECT 1 FROM system.queries WHERE retries > 0"), "a refusal")
            wait([short], 9)
        finally:
            wait_until(lambda: db.cancel() or endless.done(), "its cancel")
        assert short.result() == [(0,)]


def test_pages_for_a_paused_reader_are_freed(start_cluster):
    cluster = start_cluster(workers=1, flags=settings("memory=2GiB", COORDINATOR))
    [worker], [reader] = cluster.workers, cluster.coordinators
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT md5(i::text) AS s FROM generate_series(1, 12) i")
    with cluster.connect() as db, ThreadPoolExecutor(1) as pool:
        db.execute("BEGIN; DECLARE c CURSOR FOR SELECT repeat(s, 1000000) FROM t")
        # The coordinator asks for its next page, and is paused before the worker makes that.
        worker.pause()
        rows = pool.submit(ask, db, "FETCH ALL c")
        time.sleep(1)
        reader.pause()
        try:
            worker.resume()
            wait_until(lambda: not worker.instances(), "the lease to run out")
            wait_until(lambda: not worker.metric("berth_transit_bytes"), "the page to be freed", 10)
        finally:
            reader.resume()
        assert [len(s) for (s,) in rows.result()] == [32_000_000] * 12


def test_long_rows_among_short_ones(start_cluster):
    cluster = start_cluster(workers=3, flags=settings("memory=4GiB", SMALL_COORDINATOR))
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT i, md5(i::text) AS s FROM generate_series(1, 30000) i")

    def long(first, times):
        return f"repeat(s, CASE WHEN i <= {first} THEN {times} ELSE 100 END)"

    with memory_limit(cluster.coordinators, SMALL_COORDINATOR_MIB) as killed:
        too_long = f"SELECT {long(1, 5_000_000)}, {long(1, 5_000_001)} FROM t"
        assert at_once(cluster, 2, too_long) == ["53200"] * 2
        [answer] = at_once(cluster, 1, f"SELECT {long(10, 150_000)} FROM t")
    assert not killed
    assert sorted(len(s) for (s,) in answer) == [3200] * 29_990 + [4_800_000] * 10


@pytest.mark.root
def test_long_rows_that_pass_through_a_coordinator(start_cluster):
    cluster = start_cluster(workers=3, flags=settings("memory=4GiB", SMALL_COORDINATOR))
    cluster.sql("CREATE TABLE t WITH (buckets = 12) AS SELECT i, md5(i::text) AS s FROM generate_series(1, 4) i")
    wait_until(lambda: not any(node.metric("berth_replicas_lagging") for node in cluster.workers), "all replicas")

    def join(times, timeout):
        long = f"(SELECT i, repeat(s, {times}) AS s, repeat(s, {times + 1}) AS r FROM t OFFSET 0)"
        query = f"SELECT sum(strpos(a.s, b.s) + strpos(a.r, b.s)) FROM {long} a JOIN t b ON a.i + 1 = b.i + 1"
        shuffled = "-c berth.join=shuffle -c berth.width=widest -c berth.inline_bytes=0"
        return at_once(cluster, 1, query, f"{shuffled} -c statement_timeout={timeout}")[0]

    with (
        machines.cut(cluster.workers, cluster.workers),
        memory_limit(cluster.coordinators, SMALL_COORDINATOR_MIB) as killed,
    ):
        assert join(400_000, 0) == [(8,)]
        assert sum(node.metric("berth_proxied_pages_total") for node in cluster.workers) > 0
        assert join(3_500_000, "8s") in ([(8,)], "57014", "58000")
    assert not killed
