"""Of two exports to one place, the one that is confirmed keeps its files, however late the other goes on."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask, comes_true, wait_until
from known_bugs import expect, known_bug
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


def test_an_export_that_claims_a_finished_place_takes_its_marker_away_before_it_fails(cluster):
    reached, released = threading.Event(), threading.Event()

    def hold(method, path):
        if method == "PUT" and "finished/UNFINISHED" in path and not reached.is_set():
            reached.set(), released.wait()
        elif method == "DELETE" and "finished/UNFINISHED" in path and released.is_set():
            time.sleep(1)

    cluster.proxy.fault = hold
    with ThreadPoolExecutor() as pool:
        first = pool.submit(export, cluster, "first", "finished")
        try:
            assert reached.wait(60)
            assert export(cluster, "second", "finished") is None
        finally:
            released.set()
        assert first.result() == "58P02"
    assert cluster.sql(f"SELECT who FROM read_parquet('{cluster.store.url('finished')}')") == [("second",)]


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


@pytest.mark.parametrize("step", ["marker", "success"])
def test_an_export_that_wakes_at_its_end_does_not_finish_a_later_one(cluster, step):
    name, folder = f"late_{step}", cluster.store.path(f"late_{step}")
    reached, released = [[threading.Event() for _ in range(2)] for _ in range(2)]

    def is_last_step(method, path):
        has_looked = any(it[0] == "GET" and f"{name}/UNFINISHED" in it[1] for it in cluster.proxy.requests)
        return has_looked and ("_SUCCESS" in path if step == "success" else method in ("DELETE", "POST"))

    def hold(method, path):
        export = int(reached[0].is_set())
        if "/part-00000" in path if export else is_last_step(method, path):
            reached[export].set(), released[export].wait()

    cluster.proxy.fault = hold
    with ThreadPoolExecutor() as pool:
        try:
            first = pool.submit(export, cluster, "first", name)
            assert reached[0].wait(60)
            shutil.rmtree(folder)
            second = pool.submit(export, cluster, "second", name)
            assert reached[1].wait(60)
            released[0].set()
            assert first.result() == "58P01"
            assert [it.name for it in folder.iterdir() if it.is_file()] == ["UNFINISHED.parquet"]
        finally:
            [it.set() for it in released]
        assert second.result() is None
    assert sorted(it.name for it in folder.rglob("*") if it.is_file()) == ["_SUCCESS", "part-00000.parquet"]
    assert cluster.sql(f"SELECT who FROM read_parquet('{cluster.store.url(name)}')") == [("second",)]


def test_a_folder_may_be_named_as_a_file_is_while_it_is_written(cluster, tmp_path):
    cluster.sql(f"COPY (SELECT 1 AS n) TO '{tmp_path}/run#1' (FORMAT parquet)")
    assert sorted(it.name for it in (tmp_path / "run#1").iterdir()) == ["_SUCCESS", "part-00000.parquet"]


def test_a_marker_that_is_written_late_spoils_no_export(cluster, db):
    """The export that sent it has succeeded, or has failed and been followed by another."""
    queries = {"succeeded": "SELECT 'first' AS who", "failed": "SELECT 1 / (n - 2) FROM generate_series(1, 2) n"}
    cluster.proxy.reset()
    for name, query in queries.items():
        left = ["late"]
        cluster.proxy.fault = lambda method, path, left=left: (
            "UNFINISHED" in path and method == "PUT" and left and left.pop() or None
        )
        if ask(db, f"COPY ({query}) TO '{cluster.store.url(name)}' (FORMAT parquet)") == "22012":
            assert export(cluster, "second", name) is None
    # Until then, an export clears its place anyway.
    time.sleep(11)
    assert [write()[0] for write in cluster.proxy.refused] == [200, 200]
    for name, who in ("succeeded", "first"), ("failed", "second"):
        wait_until(
            lambda name=name: not cluster.store.path(f"{name}/UNFINISHED.parquet").exists(), "the marker to go", 30
        )
        assert ask(db, f"SELECT who FROM read_parquet('{cluster.store.url(name)}')") == [(who,)]


@known_bug("a marker that is written late stays if its coordinator has stopped")
def test_a_marker_that_is_written_after_a_restart_spoils_no_export(tmp_path):
    with cluster_with_s3(tmp_path, workers=1) as cluster:
        proxy = cluster.proxy
        proxy.fault = lambda method, path: method == "PUT" and "UNFINISHED" in path and not proxy.refused and "late"
        assert export(cluster, "first", "out") is None
        cluster.coordinators[0].restart()
        assert [write()[0] for write in proxy.refused] == [200]
        expect(comes_true(lambda: not cluster.store.path("out/UNFINISHED.parquet").exists(), 7))
