"""Of two exports to one place, the one that is confirmed keeps its files, however late the other goes on."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask, wait_until
from lakes import cluster_with_s3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_with_s3(tmp_path_factory.mktemp("rivals"), workers=1) as cluster:
        yield cluster


def export(cluster, who, name):
    with cluster.connect() as db:
        return ask(db, f"COPY (SELECT '{who}' AS who) TO '{cluster.store.url(name)}' (FORMAT parquet)")


@pytest.mark.parametrize(
    ("name", "held_at", "is_removed", "error"),
    [
        ("one.parquet", ("PUT", "/one.parquet"), False, "58P02"),
        ("naming", ("PUT", "/part-00000"), True, "58P01"),
        ("sweeping", ("GET", "sweeping%2F_staged"), True, "58P01"),
    ],
)
def test_an_export_that_is_overtaken_fails_and_harms_nothing(cluster, name, held_at, is_removed, error):
    reached, released = threading.Event(), threading.Event()

    def hold(method, path):
        if method == held_at[0] and held_at[1] in path and not reached.is_set():
            reached.set(), released.wait()

    cluster.proxy.fault = hold
    with ThreadPoolExecutor() as pool:
        first = pool.submit(export, cluster, "first", name)
        try:
            assert reached.wait(60)
            if is_removed:
                shutil.rmtree(cluster.store.path(name))
            assert export(cluster, "second", name) is None
        finally:
            released.set()
        assert first.result() == error
    assert cluster.sql(f"SELECT who FROM read_parquet('{cluster.store.url(name)}')") == [("second",)]


def test_an_export_that_is_cancelled_as_it_begins_takes_its_marker_away(cluster):
    reached, released = threading.Event(), threading.Event()
    is_marker = lambda method, path, *_: method == "PUT" and "cancelled/UNFINISHED" in path
    cluster.proxy.fault = lambda *request: is_marker(*request) and (reached.set(), released.wait())[0]
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        outcome = pool.submit(ask, db, f"COPY (SELECT 1) TO '{cluster.store.url('cancelled')}' (FORMAT parquet)")
        try:
            assert reached.wait(60)
            db.cancel()
            assert outcome.result() == "57014"
            wait_until(lambda: any("cancelled%2F_staged" in path for _, path, _ in cluster.proxy.requests), "the sweep")
        finally:
            released.set()
    wait_until(lambda: any(is_marker(*request) for request in cluster.proxy.requests), "the marker")
    wait_until(lambda: not cluster.store.path("cancelled/UNFINISHED.parquet").exists(), "the marker to go", 30)
