"""A write on workers loses and doubles no row, whichever node fails under it, and leaves nothing behind."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import machines
from cluster import Cluster, ask, settings, wait_until

ROWS = 600_000
SUMMARY = "SELECT count(*), count(DISTINCT id), sum(v), sum(length(body)) FROM t"
EMPTY = "CREATE TABLE t (id BIGINT, v INT, body TEXT{}) WITH (buckets = 16)"
COPIED = "INSERT INTO t SELECT * FROM source"
# Each has what comes before it, its count, and then the rows of `t` and the sum of their `v`.
WRITES = {
    "in place": (EMPTY.format(""), COPIED, ROWS, ROWS, 0),
    "to random buckets": (
        "SELECT 1",
        "CREATE TABLE t WITH (buckets = 10) AS SELECT (random() * 1e9)::int AS lot, * FROM source",
        ROWS,
        ROWS,
        0,
    ),
    "limit": (EMPTY.format(""), f"{COPIED} LIMIT {ROWS - 9}", ROWS - 9, ROWS - 9, 0),
    "new keys": (
        f"{EMPTY.format(', PRIMARY KEY (id)')}; {COPIED}",
        "UPDATE t SET id = id + 1, v = v + 1",
        ROWS,
        ROWS,
        ROWS,
    ),
    "merge": (
        f"{EMPTY.format('')}; {COPIED}",
        """MERGE INTO t USING source s ON s.id = t.id
           WHEN MATCHED AND s.id % 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = t.v + 1""",
        ROWS,
        ROWS // 2,
        ROWS // 2,
    ),
}


def fill(cluster):
    cluster.sql(
        f"""CREATE TABLE source WITH (buckets = 16) AS
            SELECT n AS id, 0 AS v, md5(n::text) || md5((-n)::text) AS body FROM generate_series(1, {ROWS}) AS s(n)"""
    )
    return cluster


@pytest.fixture
def filled(start_cluster):
    return fill(start_cluster(workers=4, flags=settings(worker="threads=1 memory=64MiB")))


def encoded(worker):
    return worker.metric("berth_encoded_segments_total")


def held_segments(cluster):
    return sum(worker.metric("berth_segments") for worker in cluster.workers)


@contextlib.contextmanager
def midway(cluster, db, statement):
    """Yields the statement's future count, and a worker that has been paused in an attempt that has made segments."""
    before = {worker.name: encoded(worker) for worker in cluster.workers}
    with ThreadPoolExecutor() as pool:
        outcome, writer = pool.submit(lambda: db.execute(statement).rowcount), None
        while not writer:
            assert not outcome.done(), outcome.result()
            writer = next((it for it in cluster.workers if encoded(it) > before[it.name]), None)
        writer.pause()
        try:
            yield outcome, writer
        finally:
            if writer.is_running():
                writer.resume()


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_it_outlasts_a_worker(filled, write, fault):
    earlier, statement, count, rows, total = WRITES[write]
    expected = [(rows, rows, total, 64 * rows)]
    with filled.connect() as db:
        db.execute(f"BEGIN; {earlier}")
        with midway(filled, db, statement) as (outcome, writer):
            getattr(writer, fault)()
            assert outcome.result() == count
        # A paused attempt goes on staging now, under the commit that is still open.
        assert ask(db, SUMMARY) == expected
        db.execute("COMMIT")
    assert filled.sql("SELECT sum(retries + hedges) > 0 FROM system.queries") == [(True,)]
    if fault == "kill":
        writer.start()
    wait_until(lambda: writer.is_healthy() and not writer.metric("berth_replicas_lagging"), "repair")
    next(worker for worker in filled.workers if worker is not writer).kill()
    assert filled.sql(SUMMARY) == expected


def copy_with_hedges_and_empty(cluster, held):
    """Says whether the hedged write made more segments than one without hedges."""
    made = sum(map(encoded, cluster.workers))
    with cluster.connect() as db:
        db.execute(f"SET berth.hedging = off; BEGIN; {COPIED}")
        needed = sum(map(encoded, cluster.workers)) - made
        db.execute(f"ROLLBACK; SET berth.hedging = always; {COPIED}")
    has_made_more = sum(map(encoded, cluster.workers)) - made > 2 * needed
    last = "SELECT hedges > 0 FROM system.queries WHERE sql = %s ORDER BY started_at DESC LIMIT 1"
    assert cluster.sql(last, [COPIED]) == [(True,)]
    assert cluster.sql(SUMMARY) == [(ROWS, ROWS, 0, 64 * ROWS)]
    # Only segments that no link lists would outlast this.
    cluster.sql("DELETE FROM t")
    cluster.sql("VACUUM t")
    wait_until(lambda: held_segments(cluster) <= held, "the segments to go")
    return has_made_more


def test_what_hedges_staged_goes_after_the_commit(filled):
    filled.sql(EMPTY.format(""))
    held = held_segments(filled)
    # The losers may all be stopped before they stage anything. Such a round must hold too, but proves nothing.
    assert any(copy_with_hedges_and_empty(filled, held) for _ in range(10))


def test_a_cancel_frees_what_was_staged(filled):
    filled.sql(EMPTY.format(""))
    held = held_segments(filled)
    with filled.connect() as db, midway(filled, db, COPIED) as (outcome, _):
        db.cancel()
        assert outcome.exception().sqlstate == "57014"
    wait_until(lambda: not any(worker.instances() for worker in filled.workers), "the attempts to end", 10)
    wait_until(lambda: held_segments(filled) <= held, "the segments to go")
    assert filled.sql("SELECT count(*) FROM t") == [(0,)]


def test_nothing_is_left_if_its_coordinator_is_killed(start_cluster):
    cluster = fill(start_cluster(workers=3, coordinators=2, flags=settings(worker="threads=1 memory=64MiB")))
    cluster.sql(EMPTY.format(""))
    held = held_segments(cluster)
    with cluster.connect() as db, midway(cluster, db, COPIED) as (outcome, _):
        cluster.coordinators[0].kill()
        assert outcome.exception()
    wait_until(lambda: not any(worker.instances() for worker in cluster.workers), "the attempts to end", 10)
    wait_until(lambda: held_segments(cluster) <= held, "the segments to go")
    cluster.sql(COPIED, coordinator=1)
    assert cluster.sql(SUMMARY, coordinator=1) == [(ROWS, ROWS, 0, 64 * ROWS)]


def test_it_fails_without_a_quorum(start_cluster):
    cluster = fill(start_cluster(workers=6))
    cluster.sql("CREATE TABLE t (id BIGINT, v INT, body TEXT) WITH (buckets = 64)")
    with cluster.connect() as db:
        for worker in cluster.workers[:2]:
            worker.kill()
        with pytest.raises(Exception, match="too few replicas of bucket") as refusal:
            db.execute(COPIED)
        assert refusal.value.sqlstate == "58000"
        assert ask(db, "SELECT count(*) FROM t") == [(0,)]


@pytest.mark.root
def test_workers_that_cannot_reach_each_other_stage_through_the_coordinator(filled):
    filled.sql(EMPTY.format(""))
    with machines.cut(filled.workers[:2], filled.workers[2:]):
        filled.sql(COPIED)
    assert filled.sql(SUMMARY) == [(ROWS, ROWS, 0, 64 * ROWS)]


@pytest.mark.root
def test_full_disks_refuse_it_and_have_room_again(tmp_path):
    with contextlib.ExitStack() as stack:
        for index in range(3):
            stack.enter_context(machines.own_disk(tmp_path / f"data/w{index}", "128m"))
        cluster = fill(stack.enter_context(Cluster(tmp_path, workers=3)))
        db = stack.enter_context(cluster.connect())
        db.execute(EMPTY.format(""))
        longer = " || ".join(f"md5(body || {n})" for n in range(16))
        assert ask(db, f"INSERT INTO t SELECT id, v, {longer} FROM source") == "53100"
        wait_until(lambda: ask(db, f"{COPIED} WHERE id <= {ROWS // 2}") is None, "room")
        assert ask(db, "SELECT count(*) FROM t") == [(ROWS // 2,)]
