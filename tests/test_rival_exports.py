"""Of two exports to one place, the one that is confirmed keeps its files, however late the other goes on."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask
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
