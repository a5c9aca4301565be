"""Whatever ends a query, the workers let go of it."""

import contextlib
import time

import psycopg
import pytest

import abandon
from check import FREED_WITHIN_S
from cluster import Cluster, wait_until

STALL_MAX_S = 60
WAYS = [pytest.param(way, marks=[pytest.mark.root] if way == "cut_off" else []) for way in abandon.WAYS]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--worker-set", "threads=1"]
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, flags=flags) as cluster:
        abandon.create(cluster)
        yield cluster
    assert not cluster.panics()


@pytest.mark.parametrize("join", abandon.ENDLESS)
@pytest.mark.parametrize("way", WAYS)
def test_a_join_without_a_row_is_freed(cluster, way, join):
    outcome = abandon.trial(cluster, way, join)
    assert not outcome["left"] and outcome["seconds"] < FREED_WITHIN_S
    assert outcome["sqlstate"] in (None, "57014")
    assert cluster.sql("SELECT count(*) FROM haystack") == [(50000,)]


def test_a_client_that_stops_reading_pins_nothing_for_ever(cluster):
    wide = "SELECT a.n, repeat('x', 200 + CAST(b.n AS INTEGER)) FROM haystack a, haystack b WHERE b.n <= 16"
    with contextlib.closing(cluster.connect()) as stalled:
        stalled.execute("SET statement_timeout = '1h'")
        rows = stalled.cursor().stream(wide)
        next(rows)
        assert abandon.holdings(cluster.workers), "the rest of the result waits on the workers"
        assert cluster.sql("SELECT count(*) FROM haystack") == [(50000,)]
        wait_until(lambda: not abandon.holdings(cluster.workers), "it to be freed", STALL_MAX_S + 3 * FREED_WITHIN_S)
        with pytest.raises(psycopg.OperationalError):
            sum(1 for _ in rows)


def test_a_cursor_that_is_read_a_little_at_a_time_lives_on(cluster):
    with cluster.connect() as db, db.transaction():
        db.execute("DECLARE c CURSOR FOR SELECT n, repeat(md5(n::TEXT), 8) FROM generate_series(1, 300000) t(n)")
        for _ in range(14):
            db.execute("FETCH 20 FROM c")
            time.sleep(STALL_MAX_S / 12)
        assert db.execute("MOVE ALL IN c").statusmessage == f"MOVE {300000 - 14 * 20}"
