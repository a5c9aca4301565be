"""One client's statement, however costly, ends no node and keeps no other client waiting."""

import contextlib
import os
import resource
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from check import FREED_WITHIN_S
from cluster import Cluster, wait_until

MEMORY_MIB, CACHE_MIB, SLACK_MIB = 256, 64, 256
COORDINATOR_PEAK_MIB = 512 + SLACK_MIB
ROWS = 400_000
# A query that names one of these runs in a planner process.
CATALOG = "(SELECT count(*) FROM pg_am) AS catalog"
SERIES = f"generate_series(1, {ROWS}) AS s(id)"

REFUSED = {
    "centroids": ("SELECT approx_percentile_cont(id, 0.5, 1000000000000000) FROM t", "0A000"),
    "whole_window": ("SELECT id, array_agg(body) OVER () FROM t", "53200"),
    "running_window": (
        "SELECT max(length(s)) FROM (SELECT string_agg(body, '') OVER (ORDER BY id) AS s FROM t) w",
        "53200",
    ),
    "regex": (r"SELECT 'a' ~ repeat('\w', 5000000)", "53200"),
    "regex_of_rows": (r"SELECT count(*) FROM t WHERE body ~ repeat('\w', 5000000)", "53200"),
    "distance": ("SELECT max(levenshtein(repeat(body, 10000), repeat('b', 1000000))) FROM t WHERE id < 1000", "54001"),
    "constant_distance": ("SELECT levenshtein(repeat('a', 1000000), repeat('b', 1000000))", "54001"),
    "broadcast": ("SELECT array_agg(repeat('x', 10000000)) FROM t", "53200"),
    "joined_array": ("SELECT id, (SELECT array_agg(body) FROM t) FROM t", "53200"),
    "unbounded_function": ("SELECT array_resize(ARRAY[1], 2000000000)", "0A000"),
    "catalog_window": (f"SELECT array_agg(id) OVER () FROM {SERIES}, {CATALOG}", "53200"),
    "catalog_broadcast": (f"SELECT id, repeat('x', 10000000) FROM {SERIES}, {CATALOG}", "53200"),
    "catalog_join": (f"SELECT id, a FROM {SERIES}, (SELECT array_agg(id) AS a FROM {SERIES}) l, {CATALOG}", "53200"),
}
# Each row takes a fraction of a second, and a batch of them hours.
SLOW = "max(levenshtein(repeat(id::text, 1000), repeat('b', 20000)))"
ENDLESS = {
    "scan": f"SELECT {SLOW} FROM t",
    "last_fragment": f"SELECT {SLOW} FROM (SELECT id FROM t ORDER BY id LIMIT 8000) first",
    "window": "SELECT max(m) FROM (SELECT median(id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS m FROM t) w",
    "catalog": f"SELECT {SLOW} FROM {SERIES}, {CATALOG}",
}


def each(template, count):
    return ", ".join(template.format(n=n) for n in range(1, count + 1))


WIDE = "(SELECT id, repeat(body, 100) AS b FROM t OFFSET 0) w"
CUBE = f"CUBE ({each('id + {n}', 12)})"
# Each step is small, but an operator takes thousands of them for every row.
MULTIPLYING = {
    "cube": f"SELECT count(*) FROM t GROUP BY {CUBE}",
    "cube_of_texts": f"SELECT count(*) FROM t GROUP BY CUBE ({each('repeat(body, 9 + {n})', 12)})",
    "cube_keeping_texts": f"SELECT max(repeat(body, 30)) FROM t GROUP BY {CUBE}",
    "cube_keeping_long_texts": f"SELECT max(repeat(body, 30000)) FROM t GROUP BY {CUBE}",
    "cube_of_digests": f"SELECT {each('approx_median(id + {n})', 100)} FROM t GROUP BY {CUBE}",
    "cube_in_the_merge": f"SELECT count(*) FROM (SELECT id FROM t ORDER BY id LIMIT 9000) first GROUP BY {CUBE}",
    "filtered_aggregates": f"SELECT {each('max(b) FILTER (WHERE id > {n})', 400)} FROM {WIDE} GROUP BY id",
    "averages": f"SELECT {each('avg(id + {n})', 1500)} FROM t GROUP BY id",
    "ordered_aggregate": "SELECT length(string_agg(repeat(body, 400), ',' ORDER BY body)) FROM t",
    "windows": f"SELECT {each('ntile({n}) OVER (ORDER BY id)', 1500)} FROM t",
    "aliases": f"SELECT {each('b AS b{n}', 1000)} FROM {WIDE}",
    "concatenations": f"SELECT {each('b || {n}', 500)} FROM {WIDE}",
    "sort_keys": f"SELECT * FROM (SELECT id FROM {WIDE} ORDER BY {each('b || {n}', 500)} LIMIT 5000) best",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = [f"memory={MEMORY_MIB}MiB", f"cache={CACHE_MIB}MiB", "threads=1"]
    flags = [word for setting in settings for word in ("--worker-set", setting)]
    flags += ["--coordinator-set", "work-in-flight=1h"]
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=4, flags=flags) as cluster:
        cluster.sql("CREATE TABLE t (id BIGINT, body TEXT) WITH (buckets = 16)")
        cluster.sql(f"INSERT INTO t SELECT id, md5(id::text) FROM {SERIES}")
        yield cluster
    assert not cluster.panics()


def thread_stats(cluster):
    """The fields of `stat` after the name, for each thread of the nodes and of their planner processes."""
    stats, pids = {}, [node.pid for node in cluster.workers + cluster.coordinators]
    while pids:
        for thread in Path(f"/proc/{pids.pop()}/task").glob("*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                pids += (thread / "children").read_text().split()
                stats[thread] = (thread / "stat").read_text().rpartition(")")[2].split()
    assert stats
    return stats


def cpu_seconds(cluster):
    return {
        thread: (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        for thread, fields in thread_stats(cluster).items()
    }


def cpu_seconds_since(cluster, before):
    return sum(seconds - before.get(thread, 0) for thread, seconds in cpu_seconds(cluster).items())


def is_computing(cluster):
    """Whether some thread is on a core, or waits for one, every time that we look."""
    running = set(thread_stats(cluster))
    for _ in range(20):
        running &= {thread for thread, fields in thread_stats(cluster).items() if fields[0] == "R"}
        time.sleep(0.02)
    return bool(running)


def sqlstate(db, sql):
    try:
        db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate, str(error)
    return None, ""


@pytest.mark.parametrize("case", REFUSED)
def test_it_is_refused_and_every_node_keeps_to_its_limit(cluster, case):
    sql, expected = REFUSED[case]
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '60s'")
        code, message = sqlstate(db, sql)
    assert code == expected, message
    for node in cluster.workers + cluster.coordinators:
        assert node.metric("berth_process_peak_resident_bytes") / 2**20 < limit_mib(node), node.name


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    """Its coordinator has a limit too. A node that passes twice its limit is killed, to spare the machine."""
    settings = [f"memory={MEMORY_MIB}MiB", f"cache={CACHE_MIB}MiB", "threads=1"]
    flags = [word for setting in settings for word in ("--worker-set", setting)]
    flags += ["--coordinator-set", "memory=512MiB", "--coordinator-set", "load-memory=256MiB"]
    with Cluster(tmp_path_factory.mktemp("small"), workers=3, flags=flags) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.sql("CREATE TABLE t (id BIGINT, body TEXT) WITH (buckets = 16)")
        cluster.sql(f"INSERT INTO t SELECT id, md5(id::text) FROM {SERIES}")
        is_over = threading.Event()

        def kill_runaways():
            while not is_over.wait(0.05):
                for node in cluster.workers + cluster.coordinators:
                    if (peak_mib(node) or 0) > 2 * limit_mib(node):
                        node.kill()

        pool.submit(kill_runaways)
        try:
            yield cluster
        finally:
            is_over.set()
    assert not cluster.panics()


def limit_mib(node):
    return MEMORY_MIB + CACHE_MIB + SLACK_MIB if node.role == "worker" else COORDINATOR_PEAK_MIB


def peak_mib(node):
    """None if it has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError, IndexError):
        return int(Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


@pytest.mark.parametrize("case", MULTIPLYING)
def test_what_multiplies_each_row_keeps_to_the_limits_and_stops_at_its_timeout(small_cluster, case):
    with small_cluster.connect() as db:
        db.execute("SET statement_timeout = '3s'")
        code, message = sqlstate(db, f"{MULTIPLYING[case]} ORDER BY 1 LIMIT 1")
    assert code in (None, "53200", "57014"), message
    wait_until(lambda: not is_computing(small_cluster), "the cores to be free", FREED_WITHIN_S)
    for node in small_cluster.workers + small_cluster.coordinators:
        assert node.is_running() and peak_mib(node) < limit_mib(node), node.name


@pytest.mark.usefixtures("uncached")
def test_many_threads_that_take_and_free_long_texts_keep_to_the_limits(start_cluster):
    memory_mib, clients = 768, 12
    settings = [f"memory={memory_mib}MiB", f"cache={CACHE_MIB}MiB", "threads=8"]
    cluster = start_cluster(workers=3, flags=[word for setting in settings for word in ("--worker-set", setting)])
    cluster.sql(f"CREATE TABLE t AS SELECT id, md5(id::text) AS body FROM {SERIES}")
    sql = "SELECT max(length(replace(repeat('a', 30000 + id::int % 2), 'a', repeat(body, 1000)))) FROM t"

    def outcomes(_):
        with cluster.connect() as db:
            db.execute("SET statement_timeout = '3s'")
            return {sqlstate(db, sql)[0] for _ in range(3)}

    with ThreadPoolExecutor(clients) as pool:
        assert set().union(*pool.map(outcomes, range(clients))) <= {"53000", "53200", "57014"}
    assert max(map(peak_mib, cluster.workers)) < memory_mib + CACHE_MIB + SLACK_MIB


@pytest.mark.parametrize("case", ENDLESS)
@pytest.mark.usefixtures("uncached")
def test_others_are_answered_beside_it_and_a_cancel_frees_the_cores(cluster, case):
    clients = 3 if case == "catalog" else 5
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(clients) as pool:
        sessions = [stack.enter_context(cluster.connect()) for _ in range(clients)]
        before = cpu_seconds(cluster)
        ended = [pool.submit(sqlstate, db, ENDLESS[case]) for db in sessions]
        try:
            wait_until(lambda: cpu_seconds_since(cluster, before) > 4, "them to be under way")
            with cluster.connect() as db:
                db.execute("SET statement_timeout = '10s'")
                assert db.execute("SELECT count(*) FROM t WHERE body > ''").fetchall() == [(ROWS,)]
            assert all(node.is_healthy() for node in cluster.workers)
        finally:
            for db in sessions:
                db.cancel()
        assert [each.result()[0] for each in ended] == ["57014"] * clients
    wait_until(lambda: not is_computing(cluster), "the cores to be free", FREED_WITHIN_S)


@pytest.fixture
def everywhere(start_cluster):
    """A cluster of its own, and the outcome of a query that is running on all its workers."""
    cluster = start_cluster(workers=4, flags=["--worker-set", "threads=1", "--worker-set", "drain-timeout=3s"])
    cluster.sql("CREATE TABLE t (id BIGINT) WITH (buckets = 128)")
    cluster.sql(f"INSERT INTO t SELECT id FROM {SERIES}")
    with cluster.connect() as db, ThreadPoolExecutor(1) as pool:
        # Placement by load leaves out a worker that has just been slow. By lot, each has 64 chances or more of 1 in 3.
        db.execute("SET berth.width = 'widest'; SET berth.replica_choice = 'random'")
        outcome = pool.submit(sqlstate, db, ENDLESS["scan"])
        try:
            wait_until(lambda: all(node.instances() for node in cluster.workers), "it to run everywhere")
            yield cluster, outcome
        finally:
            db.cancel()


def until_given_up(cluster, gone):
    running = "SELECT DISTINCT worker FROM system.instances WHERE state = 'running'"
    wait_until(lambda: not {(node.name,) for node in gone} & set(cluster.sql(running)), "their attempts to end")
    time.sleep(1)


def test_a_query_that_meets_two_deaths_is_not_sent_to_a_third_worker(everywhere):
    cluster, outcome = everywhere
    first, second = cluster.workers[1:3]
    first.kill()
    until_given_up(cluster, [first])
    assert not outcome.done()
    second.kill()
    code, message = outcome.result(FREED_WITHIN_S)
    assert code == "58000" and "two workers died" in message


def restart_seen(_, worker, how):
    worker.kill(how)
    worker.start()


def restart_unseen(cluster, worker, how):
    """The worker's next process is up before the coordinator hears that its connection has closed."""

    def listens():
        with contextlib.suppress(OSError):
            return worker.get("/metrics")

    cluster.coordinators[0].pause()
    try:
        worker.kill(how)
        worker.start(wait=False)
        wait_until(listens, "it to listen")
    finally:
        cluster.coordinators[0].resume()
    worker.wait_healthy()


@pytest.mark.parametrize("restart", [restart_seen, restart_unseen], ids=["seen", "unseen"])
@pytest.mark.parametrize(("how", "deaths"), [(signal.SIGABRT, 4), (signal.SIGKILL, 16)], ids=["crashes", "kills"])
def test_work_that_keeps_meeting_deaths_is_given_up_though_the_workers_come_back(start_cluster, restart, how, deaths):
    cluster = start_cluster(workers=3, flags=["--worker-set", "threads=1"])
    cluster.sql(f"CREATE TABLE t WITH (buckets = 1) AS SELECT id FROM {SERIES}")

    def runner():
        return next(
            (node for node in cluster.workers if any(it["kind"] == "instance" for it in node.instances())), None
        )

    with cluster.connect() as db, ThreadPoolExecutor(1) as pool:
        db.execute("SET berth.skew_splitting = off; SET berth.hedging = off")
        outcome = pool.submit(sqlstate, db, ENDLESS["scan"])
        try:
            for _ in range(deaths):
                wait_until(lambda: outcome.done() or runner(), "it to run")
                assert not outcome.done(), outcome.result()
                resource.prlimit((victim := runner()).pid, resource.RLIMIT_CORE, (0, 0))
                restart(cluster, victim, how)
            code, message = outcome.result(FREED_WITHIN_S)
        finally:
            db.cancel()
    assert code == "58000" and f"{deaths} workers died in turn" in message


def test_a_zone_that_goes_down_is_one_death(everywhere):
    cluster, outcome = everywhere
    zone = cluster.workers[::3]
    for how in signal.SIGSTOP, signal.SIGKILL:
        for node in zone:
            os.kill(node.pid, how)
    until_given_up(cluster, zone)
    assert len(zone) == 2 and not outcome.done(), outcome.result()


def test_a_zone_whose_workers_die_a_moment_apart_is_one_death(everywhere):
    cluster, outcome = everywhere
    zone = cluster.workers[::3]
    for node in zone:
        os.kill(node.pid, signal.SIGKILL)
        time.sleep(1.5)
    until_given_up(cluster, zone)
    assert not outcome.done(), outcome.result()


@pytest.mark.parametrize("way", ["pause", "stop", pytest.param("cut_off", marks=pytest.mark.root)])
def test_a_pause_a_graceful_stop_or_a_partition_is_no_death(everywhere, way):
    cluster, outcome = everywhere
    first, second = cluster.workers[1:3]
    with contextlib.ExitStack() as undo:
        if way == "cut_off":
            undo.enter_context(first.cut_off())
        else:
            getattr(first, way)()
            undo.callback(first.resume if way == "pause" else first.start)
        until_given_up(cluster, [first])
    second.kill()
    until_given_up(cluster, [second])
    assert not outcome.done(), outcome.result()


def test_long_values_inside_an_aggregate_are_made_a_few_at_a_time(cluster):
    assert cluster.sql("SELECT max(length(md5(repeat(body, 10000)))) FROM t WHERE id < 1000") == [(32,)]
