"""An operator puts damaged or missing files back, by the steps of docs/recovery/damaged-data.md."""

import pytest

from cluster import ask, settings, wait_until
from test_keys import SECRET, files_with, keep_secret

pytestmark = [pytest.mark.without_history, pytest.mark.usefixtures("uncached")]
READ, RIGHT = "SELECT count(*), max(note) FROM t", [(100_000, "fffffe98d0963d27015c198262d97221")]


def with_one_file(start_cluster, workers):
    """Also returns the file of `t` on each worker. The cache is so small that every query reads it."""
    cluster = start_cluster(workers=workers, flags=settings("cache=1MiB", "seal-after=1s"))
    rows = "SELECT n, md5(n::text) note FROM generate_series(1, 100000) n"
    cluster.sql(f"CREATE TABLE t WITH (buckets = 1, replicas = {workers}) AS {rows}")
    cluster.vacuum("t")
    files = lambda: [path for worker in cluster.workers for path in worker.data_dir.glob("packs/*.parquet")]
    wait_until(lambda: len(files()) == workers, "earlier files to go")
    wait_until(lambda: all(it.metric("berth_pack_bytes") < 500_000 for it in cluster.workers), "the tails to go")
    return cluster, files()


def flip(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


@pytest.mark.parametrize("is_missing", [False, True])
def test_the_log_names_a_bad_file_and_a_good_copy_needs_no_restart(start_cluster, is_missing):
    cluster, [file] = with_one_file(start_cluster, 1)
    good, [worker] = file.read_bytes(), cluster.workers
    if is_missing:
        worker.kill()
        file.unlink()
        worker.start()
    else:
        flip(file, len(good) // 2)
    with cluster.connect() as db:
        assert ask(db, READ) == "58000"
        if not is_missing:
            file.rename(file.with_suffix(".damaged"))
        wait_until(lambda: file.name in worker.log.read_text(), "the log to name the file")
        file.write_bytes(good)
        wait_until(lambda: ask(db, READ) == RIGHT, "the rows")


def test_a_missing_pack_takes_no_later_commit_with_it_when_it_is_put_back(start_cluster):
    cluster = start_cluster(workers=1)
    [worker] = cluster.workers
    cluster.sql("CREATE TABLE early AS SELECT 1 AS n; CREATE TABLE late (n INT)")
    worker.kill()
    packs = {path: path.read_bytes() for path in worker.data_dir.glob("packs/*.pack")}
    for path in packs:
        path.unlink()
    worker.start()
    cluster.sql("INSERT INTO late VALUES (2)")
    for path, data in packs.items():
        path.write_bytes(data)
    worker.restart()
    with cluster.connect() as db:
        assert ask(db, "TABLE early UNION ALL TABLE late ORDER BY 1") == [(1,), (2,)]


def test_a_purge_erases_a_pack_that_was_put_back_under_a_running_worker(start_cluster):
    cluster = start_cluster(workers=3)
    keep_secret(cluster)
    worker = cluster.workers[0]
    worker.kill()
    packs = {path: path.read_bytes() for path in worker.data_dir.glob("packs/*.pack")}
    assert any(SECRET.encode() in data for data in packs.values())
    for path in packs:
        path.unlink()
    worker.start()
    for path, data in packs.items():
        path.write_bytes(data)
    cluster.sql("UPDATE t SET secret = 'gone'")
    cluster.sql("VACUUM t")
    wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone", 90)
    assert cluster.sql("TABLE t") == [(1, "gone")]


def test_so_does_it_a_sealed_file_that_no_bucket_lists(start_cluster):
    cluster, [file] = with_one_file(start_cluster, 1)
    old = file.read_bytes()
    cluster.sql("DELETE FROM t WHERE n = 1")
    cluster.sql("VACUUM t")
    wait_until(lambda: not file.exists(), "the file to be replaced")
    file.write_bytes(old)
    cluster.sql("VACUUM t")
    wait_until(lambda: not file.exists(), "the file to go again")
    assert cluster.sql("SELECT count(note) FROM t") == [(99_999,)]
