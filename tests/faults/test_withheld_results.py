"""Rows that could not be made the same again wait on the coordinator until no loss can spoil them."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import wait_until
from test_results import NUMBERS, ROWS, cluster, freeze, next_holder  # noqa: F401

# Each with the number of its rows. All have different keys.
MAY_DIFFER = {
    "sums of floats": (
        """SELECT k, repeat(body, 4), total FROM notes
        JOIN (SELECT n % 60000 AS k, sum(sqrt(n::FLOAT8)) AS total FROM notes GROUP BY 1) sums ON n = k ORDER BY k""",
        60_000,
    ),
    "ties": ("SELECT n, body, row_number() OVER (ORDER BY n % 2) FROM notes", ROWS),
    "a limit of groups": ("SELECT n + 1, min(body) FROM notes GROUP BY 1 LIMIT 200000", 200_000),
    "a random input": ("SELECT n, body FROM notes ORDER BY random() LIMIT 230000", 230_000),
    "random rows": ("SELECT n, body, random() FROM bulky", ROWS),
}


@pytest.fixture
def db(cluster, uncached):  # noqa: F811
    with cluster.connect() as connection:
        yield connection


def restart(cluster, node):  # noqa: F811
    node.restart()
    wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")


@pytest.mark.parametrize("case", MAY_DIFFER)
def test_a_result_that_may_differ_outlives_each_worker(cluster, db, case):  # noqa: F811
    sql, count = MAY_DIFFER[case]
    db.execute(f"SET berth.always_split = {case != 'random rows'}; SET berth.skew_splitting = off")
    with db.transaction():
        db.execute(
            f"SET LOCAL berth.wave_bytes = '256kB'; SET LOCAL berth.inline_bytes = 0; DECLARE c CURSOR FOR {sql}"
        )
        rows = db.execute("FETCH 10 FROM c").fetchall()
        for node in cluster.workers:
            restart(cluster, node)
        rows += db.execute("FETCH ALL FROM c").fetchall()
    assert len(rows) == len({row[0] for row in rows}) == count
    assert case != "sums of floats" or [row[0] for row in rows] == NUMBERS[:count]


@pytest.mark.parametrize("how", ["kill", "pause"])
@pytest.mark.parametrize("order", ["", "ORDER BY n"], ids=["unsorted", "sorted"])
def test_a_loss_before_the_first_row_leaves_no_trace(cluster, db, how, order):  # noqa: F811
    """Its last fragment is slow, so that the coordinator has only a part of the first making."""
    lots = "SELECT n, body, row_number() OVER (PARTITION BY (random() * 5000)::INT ORDER BY n) AS place FROM notes"
    sql = f"SELECT n, body, levenshtein(left(body, 100), place || right(body, 100)) FROM ({lots}) lots {order}"
    waves = """SELECT count(*) > 40 FROM system.instances WHERE state = 'done'
        AND query_id IN (SELECT id FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT n, body, lev%')"""
    db.execute("SET berth.always_split = on; SET berth.wave_bytes = '256kB'")
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(lambda: db.execute(sql).fetchall())
        wait_until(lambda: answer.done() or cluster.sql(waves) == [(True,)], "some waves", 120)
        victim = max(cluster.workers, key=lambda node: len(node.instances()))
        victim.kill() if how == "kill" else freeze(victim)
        try:
            numbers = [row[0] for row in answer.result()]
        finally:
            restart(cluster, victim)
    assert (numbers if order else sorted(numbers)) == NUMBERS


@pytest.mark.parametrize("sent", [5_500_000, 8_600_000])
def test_one_wave_of_many_rows_goes_on_with_just_the_rest(cluster, db, sent):  # noqa: F811
    for table, buckets in ("inbound", 30), ("outbound", 20):
        db.execute(
            f"CREATE TEMP TABLE {table} WITH (buckets = {buckets}) AS SELECT * FROM generate_series(1, 6000000) n"
        )
    with db.transaction():
        db.execute(f"DECLARE c CURSOR FOR TABLE inbound UNION ALL TABLE outbound; MOVE {sent} IN c")
        restart(cluster, wait_until(lambda: next_holder(cluster), "the rest of the result"))
        assert db.execute("MOVE ALL IN c").rowcount == 12_000_000 - sent


def test_results_that_lie_on_disk_leave_their_user_room_for_more(cluster, db):  # noqa: F811
    db.execute("CREATE TEMP TABLE narrow WITH (buckets = 1) AS SELECT * FROM generate_series(1, 4000000) n")
    reserved = lambda: cluster.coordinators[0].metric("berth_coordinator_reserved_bytes")
    with db.transaction():
        db.execute("DECLARE c CURSOR FOR SELECT n, random() FROM narrow; FETCH 1 FROM c")
        wait_until(lambda: reserved() < 40 << 20, "the digests of its rows to go", 20)
        assert db.execute("MOVE ALL IN c").rowcount == 3_999_999


def test_a_result_of_over_a_gibibyte_outlives_each_worker(cluster, db):  # noqa: F811
    assert shutil.disk_usage(cluster.coordinators[0].data_dir).free > 7 << 30, "too little disk to withhold 1.5 GB"
    places = "SELECT n, row_number() OVER (PARTITION BY (random() * 5000)::INT ORDER BY n) AS place FROM notes"
    db.execute("SET berth.always_split = on; SET berth.inline_bytes = 0; SET statement_timeout = '30min'")
    with db.transaction():
        db.execute(f"DECLARE c CURSOR FOR SELECT n, repeat(md5((n + place)::TEXT), 200) FROM ({places}) places")
        assert db.execute("MOVE 10 IN c").rowcount == 10
        for node in cluster.workers:
            node.restart()
            # A client that reads nothing for a minute loses its result.
            assert db.execute("MOVE 1 IN c").rowcount == 1
        assert db.execute("MOVE ALL IN c").rowcount == ROWS - 10 - len(cluster.workers)
