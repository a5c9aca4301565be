"""A single fault fails no statement, hides none from a cancel, and keeps no resources."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import machines
from cluster import Cluster, ask, comes_true, settings, wait_until
from test_results import next_holder

pytestmark = pytest.mark.root

TEXTS = "CREATE TABLE texts WITH (buckets = 1) AS SELECT md5(n::text) AS s FROM generate_series(1, 60000) n"
ENDLESS = "SELECT max(levenshtein(repeat(s, 700), repeat(reverse(s), 7))) FROM texts"


def test_a_cancel_reaches_a_coordinator_by_way_of_the_workers(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2, flags=settings(worker="threads=1"))
    cluster.sql(TEXTS)
    running = "SELECT id FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT max%'"
    with cluster.connect(0) as db, cluster.connect(1) as admin, ThreadPoolExecutor() as pool:
        pool.submit(ask, db, ENDLESS)
        try:
            [(query,)] = wait_until(lambda: ask(admin, running), "the query")
            with machines.cut(cluster.coordinators[:1], cluster.coordinators[1:]):
                told = ask(admin, f"CANCEL QUERY '{query}'")
        finally:
            db.cancel()
    assert told is None


def test_a_query_outlives_cuts_that_reset_connections(start_cluster):
    cluster = start_cluster(workers=3, flags=settings(worker="threads=1"))
    cluster.sql(TEXTS)
    busy = lambda: cluster.sql("SELECT worker FROM system.instances WHERE state = 'running'")
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("SET berth.skew_splitting = off; SET berth.hedging = off")
        answer = pool.submit(ask, db, ENDLESS)
        for _ in range(12):
            time.sleep(2)
            if (found := wait_until(lambda: answer.done() or busy(), "an attempt")) is True:
                break
            host = cluster.node(found[0][0]).host
            both_ways = [f"ip {end} {host} tcp flags & rst == 0" for end in ("saddr", "daddr")]
            with machines.dropping(both_ways, "reject with tcp reset"):
                time.sleep(2)
        db.cancel()
    assert answer.result() == "57014"


def test_a_large_union_outlives_its_holder(start_cluster):
    cluster = start_cluster()
    for table, buckets in ("inbound", 30), ("outbound", 20):
        cluster.sql(f"CREATE TABLE {table} WITH (buckets = {buckets}) AS SELECT * FROM generate_series(1, 6000000) n")
    with cluster.connect() as db:
        db.execute("BEGIN; DECLARE c CURSOR FOR TABLE inbound UNION ALL TABLE outbound; MOVE 8600000 IN c")
        wait_until(lambda: next_holder(cluster), "the rest of the result").restart()
        rest = ask(db, "MOVE ALL IN c")
        db.execute("ROLLBACK")
    assert rest is None


def test_an_instance_that_spills_to_a_hung_disk_is_freed(tmp_path):
    disk = tmp_path / "data/w0"
    with machines.flaky_disk(disk), Cluster(tmp_path, workers=3) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t (n INT, s TEXT) WITH (buckets = 6, replicas = 1)")
        db.execute("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 400000) n")
        db.execute("SET statement_timeout = '20s'; SET berth.query_memory = '64MB'")
        numbered = "SELECT row_number() OVER (PARTITION BY n ORDER BY repeat(s, 40)) AS place FROM t"
        with machines.hung_disk(disk):
            ask(db, f"SELECT max(place) FROM ({numbered}) q")
            is_freed = comes_true(lambda: not cluster.workers[0].instances(), 10)
    assert is_freed


def test_the_sessions_of_a_coordinator_out_of_reach_are_listed_and_stopped(start_cluster, uncached):
    cluster = start_cluster(workers=3, coordinators=2, flags=settings(worker="threads=1"))
    cluster.sql(TEXTS)
    running = "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT max%'"
    with machines.cut(cluster.coordinators[:1], cluster.coordinators[1:]), cluster.connect(1) as admin:
        for function, code in ("pg_cancel_backend", "57014"), ("pg_terminate_backend", "57P01"):
            with cluster.connect(0, options="-c statement_timeout=90s") as db, ThreadPoolExecutor() as pool:
                pid, answer = db.info.backend_pid, pool.submit(ask, db, ENDLESS)
                wait_until(lambda: ask(admin, running) == [(1,)], "the query to be listed")
                assert ask(admin, f"SELECT {function}({pid})") == [(True,)]
                assert answer.result(30) == code


def test_a_coordinators_hung_disk_only_delays_its_results(tmp_path):
    disk = tmp_path / "data/c0"
    with machines.flaky_disk(disk), Cluster(tmp_path, workers=3, coordinators=2) as cluster:
        cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT md5(n::text) AS s FROM generate_series(1, 300000) n")
        with cluster.connect() as db, ThreadPoolExecutor() as pool, machines.hung_disk(disk):
            moved = lambda sql: pool.submit(db.execute, sql).result(60).rowcount
            db.execute("BEGIN; DECLARE idle CURSOR FOR SELECT repeat(s, 5) FROM t; FETCH 10 FROM idle")
            # After 10 s it is moved to disk.
            time.sleep(13)
            assert moved("MOVE ALL IN idle") == 299_990
            assert moved("SELECT repeat(s, 5), random() FROM t") == 300_000
            # It is now known to hang. If each of these waited its 7 s for it, they would be too late.
            again = "CLOSE ALL; DECLARE c CURSOR FOR SELECT repeat(s, 2), random() FROM t; MOVE ALL IN c;"
            pool.submit(db.execute, again * 10).result(65)
