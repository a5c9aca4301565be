"""Replicas repair and tidy themselves on a real cluster, while commits go on."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import fill, settings, total, wait_until

BUCKETS = 64
LOADED = 100_000
BATCH = 50


class Trickle:
    """Commits the next `BATCH` ids again and again, so that any version's rows are known from their count."""

    def __init__(self, cluster):
        self.cluster, self.confirmed, self.failure = cluster, LOADED, None
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.run)
        self.thread.start()

    def run(self):
        try:
            with self.cluster.connect() as connection:
                while not self.stopping.wait(0.02):
                    ids = range(self.confirmed, self.confirmed + BATCH)
                    connection.execute("INSERT INTO t VALUES " + ",".join(f"({n}, 'row {n}')" for n in ids))
                    self.confirmed += BATCH
        except Exception as error:
            self.failure = error

    def stop(self):
        self.stopping.set()
        self.thread.join()
        assert self.failure is None

    def await_commits(self, count):
        goal = self.confirmed + count * BATCH
        wait_until(lambda: self.confirmed >= goal or self.failure, f"{count} commits")

    def check(self):
        least = self.confirmed
        [(rows, total, whole)] = self.cluster.sql(
            "SELECT count(*), sum(id), count(*) FILTER (WHERE note = 'row ' || id) FROM t"
        )
        assert rows >= least and rows % BATCH == 0
        assert (total, whole) == (rows * (rows - 1) // 2, rows)


def trickling(cluster):
    cluster.sql(f"CREATE TABLE t (id BIGINT, note TEXT) WITH (bucket_by = 'id', buckets = {BUCKETS}, sort_by = 'id')")
    cluster.sql(f"INSERT INTO t SELECT n, 'row ' || n FROM generate_series(0, {LOADED - 1}) AS s(n)")
    trickle = Trickle(cluster)
    yield trickle
    trickle.stop()


@pytest.fixture
def trickle(start_cluster):
    yield from trickling(start_cluster(workers=3))


@pytest.fixture
def unsealed_trickle(start_cluster):
    """On a slow host a feed lasts until its first seal, which does compaction's work, and is a link of its own."""
    yield from trickling(start_cluster(workers=3, flags=settings(coordinator="seal-after=100h")))


def packs(worker):
    return list((worker.data_dir / "packs").iterdir())


def wipe(worker, trickle, tmp_path):
    worker.kill()
    worker.wipe()


def roll_back(worker, trickle, tmp_path):
    worker.pause()
    copy = worker.copy_disk(tmp_path / "old")
    worker.resume()
    trickle.await_commits(100)
    worker.kill()
    worker.restore_disk(copy)


def stay_away(worker, trickle, tmp_path):
    worker.kill()
    merges = trickle.cluster.workers[1].metric("berth_segment_merges_total")
    wait_until(lambda: trickle.cluster.workers[1].metric("berth_segment_merges_total") > merges, "compaction")


def flip_bytes(worker, trickle, tmp_path):
    worker.kill()
    for path in filter(lambda path: path.is_file() and path.stat().st_size, worker.data_dir.rglob("*")):
        data = bytearray(path.read_bytes())
        for _ in range(1 + len(data) // 20_000):
            data[random.randrange(len(data))] ^= 0x55
        path.write_bytes(data)


@pytest.mark.parametrize("harm", [wipe, roll_back, stay_away, flip_bytes])
def test_a_harmed_worker_ends_up_able_to_answer_alone(trickle, tmp_path, harm):
    worker, *others = trickle.cluster.workers
    trickle.await_commits(20)
    harm(worker, trickle, tmp_path)
    worker.start()

    def is_repaired():
        trickle.check()
        return worker.metric("berth_pulled_links_total") > 0 and worker.metric("berth_replicas_lagging") == 0

    wait_until(is_repaired, "the repair")
    # Without the third, every commit now needs all of the repaired worker's history.
    others[0].kill()
    trickle.await_commits(300)
    trickle.stop()
    others[1].kill()
    trickle.check()


def test_every_disk_may_be_emptied_in_turn_once_the_last_worker_is_healthy(start_cluster):
    cluster = start_cluster(workers=3)
    expected = fill(cluster)
    for worker in cluster.workers:
        worker.kill()
        worker.wipe()
        worker.start()
    assert total(cluster) == expected


def test_a_worker_becomes_healthy_though_a_bucket_is_lost_for_good(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE fragile (n BIGINT) WITH (replicas = 1, buckets = 32)")
    cluster.sql("INSERT INTO fragile SELECT * FROM generate_series(1, 1000)")
    worker = cluster.workers[0]
    worker.kill()
    worker.wipe()
    worker.start()
    assert worker.metric("berth_replicas_lagging") > 0


@pytest.mark.without_history
def test_compaction_keeps_segments_few_and_a_dropped_table_leaves_nothing(unsealed_trickle):
    trickle, workers = unsealed_trickle, unsealed_trickle.cluster.workers
    trickle.await_commits(400)
    trickle.stop()
    for worker in workers:
        wait_until(lambda: worker.metric("berth_links") == BUCKETS, "the links to be folded")
        wait_until(lambda: worker.metric("berth_segments") <= 6 * BUCKETS, "the segments to be merged")
    trickle.check()
    trickle.cluster.sql("DROP TABLE t PURGE")
    wait_until(lambda: not any(map(packs, workers)), "the packs to be deleted")


def after_a_wait(steps):
    """A plan that counts the rows at once, and again after so many fragments that only keep a core busy."""
    busy = "SELECT count(*) AS n FROM generate_series(1, 40000) g(i) WHERE md5(repeat(CAST(i AS TEXT), 1000)) = ''"
    after = "(SELECT max(n) FROM fragment.wait{}) = 0".format
    both = "SELECT (SELECT sum(n) FROM fragment.early) AS early, (SELECT sum(n) FROM fragment.late) AS late"
    fragments = [
        ("wait0", busy, "broadcast"),
        *((f"wait{step + 1}", f"{busy} AND {after(step)}", "broadcast") for step in range(steps)),
        ("early", "SELECT count(note) AS n FROM t", "gather"),
        ("late", f"SELECT count(note) AS n FROM t WHERE {after(steps)}", "gather"),
        ("both", both, "result"),
    ]
    return {"fragments": [dict(zip(["id", "sql", "output"], fragment)) for fragment in fragments]}


def vanish(worker, cluster):
    """Dies as a machine does, without closing its connections, and stays away until its attempts are given up."""

    def is_given_up():
        [(state,)] = cluster.sql(f"SELECT state FROM system.workers WHERE name = '{worker.name}'")
        running = cluster.sql("SELECT worker FROM system.instances WHERE state = 'running'")
        return state == "down" and (worker.name,) not in running

    with worker.cut_off():
        worker.kill()
        wait_until(is_given_up, f"{worker.name} to be given up")


@pytest.mark.root
def test_a_query_outlives_the_disks_of_all_holders_lost_in_turn(trickle):
    def merges(worker):
        return worker.metric("berth_segment_merges_total")

    cluster = trickle.cluster
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(cluster.submit, after_a_wait(45), "--format", "csv")
        wait_until(lambda: any(worker.instances() for worker in cluster.workers), "the query to start")
        for worker, before in [(worker, merges(worker)) for worker in cluster.workers]:
            wait_until(lambda: merges(worker) > before + BUCKETS, "compaction")
        for worker in cluster.workers:
            # One dies as a process, and the others as machines do.
            if worker is cluster.workers[0]:
                worker.kill()
            else:
                vanish(worker, cluster)
            worker.wipe()
            worker.start()
            wait_until(lambda: not any(w.metric("berth_replicas_lagging") for w in cluster.workers), "the repair")
        assert not answer.done() or answer.exception(), "the query ended too soon to show anything"
        early, late = answer.result().stdout.splitlines()[-1].split(",")
    assert LOADED <= int(early) == int(late) < trickle.confirmed
