"""A shared folder whose file system hangs under exports and backups."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import machines
from check import FREED_WITHIN_S
from cluster import ask, comes_true, settings, wait_until
from keepers import freeze

pytestmark = pytest.mark.root


def waits_for_a_disk(node):
    with contextlib.suppress(OSError):
        return any("(disk sleep)" in it.read_text() for it in Path(f"/proc/{node.pid}/task").glob("*/status"))


def test_a_cancelled_export_is_freed(start_cluster, tmp_path):
    cluster, folder = start_cluster(workers=1, flags=settings("threads=2")), tmp_path / "lake"
    cluster.sql("CREATE TABLE t WITH (buckets = 4) AS SELECT generate_series(1, 100000) n")
    rows = "SELECT left(md5(md5(md5(md5(n || '.' || i)))), 12) FROM t, generate_series(1, 20000) i"
    [worker] = cluster.workers
    with machines.powered_disk(folder), cluster.connect() as db, ThreadPoolExecutor() as pool:
        export = pool.submit(ask, db, f"COPY ({rows}) TO '{folder}/out' (FORMAT parquet)")
        wait_until(worker.instances, "the export to begin")
        with machines.hung_disk(folder):
            wait_until(lambda: waits_for_a_disk(worker), "a write", 120)
            db.cancel()
            assert export.result(30) == "57014"
            assert comes_true(lambda: not worker.instances(), FREED_WITHIN_S)


def test_a_backup_fails_and_the_next_one_succeeds(start_cluster, tmp_path):
    cluster, folder = start_cluster(workers=3), tmp_path / "backups"
    cluster.sql("CREATE TABLE t WITH (buckets = 1, replicas = 1) AS SELECT 1 AS n")
    [(name,)] = cluster.sql("SELECT worker FROM system.replicas")
    holder, statement = cluster.node(name), f"BACKUP TO '{folder}/nightly'"
    with machines.powered_disk(folder), cluster.connect() as db, ThreadPoolExecutor() as pool:
        freeze(holder)
        backup = pool.submit(ask, db, statement)
        wait_until(lambda: list(folder.glob("nightly/backups/*/begun")), "the backup to begin")
        with machines.hung_disk(folder):
            holder.resume()
            assert backup.result(90) == "58000"
        cluster.sql(statement)


def test_exports_that_gave_up_hold_up_no_commit(start_cluster, tmp_path):
    """Each leaves a thread behind, and a runtime has 512."""
    cluster, folder = start_cluster(workers=1), tmp_path / "lake"
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")

    def export(number):
        with cluster.connect(options="-c statement_timeout=300ms") as db:
            return ask(db, f"COPY t TO '{folder}/out{number}' (FORMAT parquet)")

    with machines.powered_disk(folder), machines.hung_disk(folder), ThreadPoolExecutor(16) as pool:
        assert set(pool.map(export, range(640))) <= {"57014", "53000"}
        with cluster.connect(options="-c statement_timeout=30s") as db:
            assert ask(db, "INSERT INTO t VALUES (2) RETURNING n") == [(2,)]
