"""Loads and exports that still fail where they should not."""

import gzip
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import ask
from known_bugs import expect, known_bug
from lakes import cluster_with_s3
from test_repeated_loads import Loads
from test_rival_exports import export


def test_a_staged_load_that_is_undone_is_refused_in_another_cluster_too(start_cluster, tmp_path):
    def job():
        t.db.execute("BEGIN; CREATE TABLE stage (n INT)")
        error = t.load(1, "stage") or ask(t.db, "INSERT INTO t TABLE stage; DROP TABLE stage; COMMIT")
        t.db.rollback()
        return error

    with start_cluster(workers=1).connect() as old, start_cluster(workers=1).connect() as new:
        t = Loads(old, tmp_path, "label")
        t.save("snapshot", "a")
        assert (job(), t.rows()) == (None, [1])
        t.restore("snapshot", "a")
        old.execute(f"BACKUP TO '{tmp_path}/whole'")
        assert (job(), t.rows()) == ("42710", [])
        new.execute(f"RESTORE FROM '{tmp_path}/whole'")
        t.db = new
        assert t.rows() == []
        assert (job(), t.rows()) == ("42710", [])


@known_bug("files are searched for a decimal comma only in their first 256 MiB")
def test_files_that_all_show_their_commas_very_late_are_read(start_cluster, tmp_path):
    mebibyte = gzip.compress((b"k" * 1019 + b"\t0\t0\n") * 1024)
    content = gzip.compress(b"k\ttax\tfee\n") + mebibyte * 260 + gzip.compress(b"k\t0\t0,5\nk\t0\t1.250\n")
    (folder := tmp_path / "in").mkdir()
    for name in "ab":
        (folder / f"{name}.csv.gz").write_bytes(content)
    with start_cluster(workers=1).connect() as db:
        db.execute("CREATE TABLE fees (k TEXT, tax NUMERIC, fee NUMERIC)")
        try:
            db.execute(f"COPY fees FROM '{folder}' (FORMAT csv)")
        except psycopg.errors.BadCopyFileFormat as error:
            expect("1.250 may be a fraction" not in str(error), error)
            raise
        assert ask(db, "SELECT max(fee) FROM fees") == [(1250,)]


@known_bug("on a store that ignores If-Match, an export that wakes at its end deletes the marker of a later one")
def test_an_export_that_wakes_spares_a_later_one_on_a_store_without_conditions(tmp_path, monkeypatch):
    monkeypatch.setattr("lakes._Forwarder.has_tag", lambda *_: True)
    reached, released = [[threading.Event() for _ in range(2)] for _ in range(2)]

    def hold(method, path):
        """The first as it deletes its marker, and the second as it stages its rows, under a marker of its own."""
        which = int(reached[0].is_set())
        is_staging = method == "PUT" and "/_staged-" in path and not path.endswith("/begun")
        if is_staging if which else method == "DELETE" and "UNFINISHED" in path:
            reached[which].set(), released[which].wait()

    with cluster_with_s3(tmp_path, workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.proxy.fault = hold
        try:
            first = pool.submit(export, cluster, "first", "late")
            assert reached[0].wait(60)
            shutil.rmtree(cluster.store.path("late"))
            second = pool.submit(export, cluster, "second", "late")
            assert reached[1].wait(60)
            released[0].set()
            assert first.result() == "58P01"
        finally:
            [it.set() for it in released]
        assert second.result() in (None, "58P01")
        expect(second.result() is None, second.result())
        assert cluster.sql(f"SELECT who FROM read_parquet('{cluster.store.url('late')}')") == [("second",)]
