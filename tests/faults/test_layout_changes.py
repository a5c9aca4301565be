"""A change of a table's layout loses, doubles and revives no row: beside writers, and while nodes are killed."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

import history
import reshaping
from cluster import ask, settings, wait_until

ROWS = 1_500_000
SUMMARY = "SELECT count(*), count(DISTINCT id), sum(id), sum(length(body)) FROM t"
EXPECTED = [(ROWS, ROWS, ROWS * (ROWS + 1) // 2, 64 * ROWS)]


def buckets(cluster, coordinator=0):
    [(options,)] = cluster.sql("SELECT reloptions FROM pg_class WHERE relname = 't'", coordinator=coordinator)
    return int(dict(option.split("=") for option in options)["buckets"])


@pytest.fixture
def filled(start_cluster):
    """Each bucket takes many pages to send."""
    cluster = start_cluster(workers=3, coordinators=2)
    cluster.sql("CREATE TABLE t (id BIGINT, body TEXT) WITH (buckets = 2)")
    cluster.sql(f"INSERT INTO t SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(1, {ROWS}) AS s(n)")
    return cluster


def pause_at_work(cluster, worker):
    """Leaves it paused if the copy awaits an attempt of it. One that has sent all its rows may be needed no more."""
    worker.pause()
    awaited = """SELECT 1 FROM system.instances i JOIN system.queries q ON q.id = query_id
                 WHERE sql LIKE 'ALTER%%' AND i.state = 'running' AND worker = %s"""
    return cluster.sql(awaited, [worker.name]) or worker.resume()


@contextlib.contextmanager
def copying(cluster):
    """Yields the change's future outcome, and a paused worker that has given some of its rows and has more to give."""
    before = {worker.name: worker.metric("berth_bytes_sent") for worker in cluster.workers}
    with ThreadPoolExecutor() as pool, cluster.connect() as db:
        outcome = pool.submit(ask, db, "ALTER TABLE t SET (buckets = 12)")
        source = None
        while not source:
            assert not outcome.done(), outcome.result()
            sources = [it for it in cluster.workers if it.metric("berth_bytes_sent") > before[it.name] + (4 << 20)]
            source = next((it for it in sources if pause_at_work(cluster, it)), None)
        try:
            yield outcome, source
        finally:
            if source.is_running():
                source.resume()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_it_outlasts_the_worker_that_it_reads_from(filled, fault):
    with copying(filled) as (outcome, source):
        getattr(source, fault)()
        try:
            assert outcome.result() is None
        finally:
            source.kill()
    assert filled.sql("SELECT retries + hedges > 0 FROM system.queries WHERE sql LIKE 'ALTER%'") == [(True,)]
    assert (buckets(filled), filled.sql(SUMMARY)) == (12, EXPECTED)
    source.start()
    wait_until(lambda: source.metric("berth_replicas") == 12 and not source.metric("berth_replicas_lagging"), "repair")
    next(worker for worker in filled.workers if worker is not source).kill()
    assert filled.sql(SUMMARY, coordinator=1) == EXPECTED


def test_nothing_is_left_of_it_if_its_coordinator_is_killed(filled):
    with copying(filled) as (outcome, _):
        filled.coordinators[0].kill()
        assert outcome.result() == "lost"
    assert (buckets(filled, 1), filled.sql(SUMMARY, coordinator=1)) == (2, EXPECTED)
    filled.sql("ALTER TABLE t SET (buckets = 5)", coordinator=1)
    assert filled.sql(SUMMARY, coordinator=1) == EXPECTED
    wait_until(lambda: all(it.metric("berth_replicas") == 5 for it in filled.workers), "the other copies to go")


class Feed:
    """Upserts keys of its own, deletes every third, and then sends that one's upsert again."""

    def __init__(self, cluster, number):
        self.cluster, self.number = cluster, number
        self.live, self.conflicts = set(), 0
        self.db, self.turns = None, itertools.count(number)

    def send(self, mode, line):
        """Until it is confirmed. Each change may be made twice."""
        while True:
            try:
                self.db = self.db or self.cluster.connect(next(self.turns) % 2)
                with self.db.cursor().copy(f"COPY t FROM STDIN (FORMAT csv, MODE {mode})") as stream:
                    stream.write(line)
                return
            except psycopg.errors.SerializationFailure:
                self.conflicts += 1
            except psycopg.OperationalError:
                self.db = self.db and self.db.close()

    def run(self, is_over):
        for key in itertools.count(self.number, 2):
            # Together the feeds leave gaps, some of which are long enough for a copy.
            if is_over.wait(max(0, 0.5 - time.monotonic() % 1)):
                return
            self.send("upsert", f"{key},1\n")
            if key % 3:
                self.live.add(key)
            else:
                self.send("delete", f"{key},2\n")
                self.send("upsert", f"{key},1\n")


def test_feeds_and_readers_beside_it_lose_nothing_while_nodes_are_killed(start_cluster):
    cluster = start_cluster(workers=4, coordinators=2)
    cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, v INT) WITH (version_by = 'v', buckets = 4)")
    feeds, is_over, changes = [Feed(cluster, number) for number in range(2)], threading.Event(), []

    def alter():
        for turn in itertools.count():
            if is_over.is_set():
                return
            with contextlib.suppress(psycopg.OperationalError), cluster.connect(turn % 2) as db:
                change = f"ALTER TABLE t SET (buckets = {5 + len(changes) % 7})"
                outcome = ask(db, f"BEGIN; {change}; COMMIT" if turn % 3 else change)
                assert outcome in (None, "40001", "40003", "58000", "lost")
                changes.extend([turn] * (outcome is None))

    def read():
        for turn in itertools.count():
            if is_over.is_set():
                return
            with contextlib.suppress(psycopg.OperationalError), cluster.connect(turn % 2) as db:
                confirmed = set().union(*(feed.live.copy() for feed in feeds))
                keys = [key for (key,) in db.execute("SELECT id FROM t")]
                assert len(keys) == len(set(keys)) and confirmed <= set(keys)

    with ThreadPoolExecutor(4) as pool:
        running = [pool.submit(alter), pool.submit(read), *(pool.submit(feed.run, is_over) for feed in feeds)]
        try:
            for node in [*cluster.workers[:2], *cluster.coordinators]:
                for step in node.kill, node.start:
                    goal = len(changes) + 10
                    wait_until(lambda: len(changes) >= goal or any(it.done() for it in running), "changes", 120)
                    step()
        finally:
            is_over.set()
        for client in running:
            client.result()
    deleted = range(0, max(max(feed.live) for feed in feeds), 3)
    feeds[0].send("upsert", "".join(f"{key},1\n" for key in deleted if key < min(max(it.live) for it in feeds)))
    assert sorted(key for (key,) in cluster.sql("SELECT id FROM t")) == sorted(feeds[0].live | feeds[1].live)
    print(
        f"{len(changes)} changes, {sum(len(it.live) for it in feeds)} rows, {sum(it.conflicts for it in feeds)} conflicts"
    )


def test_it_goes_on_beside_writers_that_never_rest_and_fails_none_of_them(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, coordinators=2, flags=settings(coordinator="seal-after=1s purge-after=1s"))
    recorder = history.Recorder(tmp_path, "clients")

    def await_changes():
        def count():
            return (tmp_path / "clients.jsonl").read_text().count('"change":')

        goal = count() + 8
        wait_until(lambda: count() >= goal, "changes", 300)

    with reshaping.running(cluster, recorder, pause_s=0):
        first, second = cluster.workers[:2]
        for step in first.kill, first.start, second.pause, second.resume:
            await_changes()
            step()
        await_changes()
    reshaping.take_census(cluster, recorder)
    events = history.read(tmp_path)["reshaping"]
    print(reshaping.outcomes(events, "change"), reshaping.outcomes(events, "write"))
    assert not list(reshaping.breaches(events))[:3]
    assert not [event for event in events if event.get("outcome", "confirmed") != "confirmed"][:3]
