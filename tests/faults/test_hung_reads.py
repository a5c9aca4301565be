"""A disk whose reads hang costs a query time, but never its whole timeout, and stops no other session."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import machines
from cluster import Cluster, ask, settings, wait_until

pytestmark = [pytest.mark.root, pytest.mark.skipif(not machines.can_make_flaky_disks(), reason="needs loop devices")]
MOVED_TO_DISK_AFTER_S = 10


@contextlib.contextmanager
def hung_reads(node, files):
    """Nothing of these files is in the kernel's cache, and reading them never ends. The rest of the disk works."""
    faults = ["-e", "inject=preadv2:error=EAGAIN", "-e", "inject=pread64:delay_enter=600s"]
    argv = ["strace", "-f", "-o", os.devnull, *faults, *(f"--trace-path={file}" for file in files), "-p", str(node.pid)]
    with subprocess.Popen(argv, stderr=subprocess.PIPE) as strace:
        try:
            assert files and b"attached" in strace.stderr.readline()
            yield
        finally:
            strace.kill()


def test_a_query_whose_only_replica_hangs_in_one_file_gets_an_error(tmp_path, uncached):
    flags = settings(worker="cache=0")
    with machines.flaky_disk(tmp_path / "data/w0"), Cluster(tmp_path, workers=3, flags=flags) as cluster:
        cluster.sql("CREATE TABLE t (n INT, note TEXT) WITH (buckets = 3, replicas = 1)")
        cluster.sql("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 300000) n")
        cluster.vacuum("t")
        victim = cluster.workers[0]
        with cluster.connect() as db, hung_reads(victim, list(victim.data_dir.rglob("*.parquet"))):
            db.execute("SET statement_timeout = '90s'")
            assert ask(db, "SELECT count(*) FROM t WHERE upper(note) <> 'x'") == "58000"
            assert not victim.is_healthy()


def test_a_coordinator_whose_disk_hangs_under_an_idle_cursor_serves_others(tmp_path, uncached):
    disk, flags = tmp_path / "data/c0", settings(coordinator="threads=1")
    with machines.flaky_disk(disk), Cluster(tmp_path, workers=3, coordinators=2, flags=flags) as cluster:
        cluster.sql(
            "CREATE TABLE t WITH (buckets = 3) AS SELECT n, md5(n::text) AS note FROM generate_series(1, 3e5) n"
        )
        threads = Path(f"/proc/{cluster.coordinators[0].pid}/task")

        def waits_for_the_disk():
            with contextlib.suppress(OSError):
                return any(") D " in stat.read_text() for stat in threads.glob("*/stat"))

        with cluster.connect() as idle, cluster.connect() as other, ThreadPoolExecutor() as pool:
            idle.execute("BEGIN; DECLARE c CURSOR FOR SELECT n, repeat(note, 5) FROM t; FETCH 10 FROM c")
            with machines.hung_disk(disk):
                time.sleep(MOVED_TO_DISK_AFTER_S + 3)
                wait_until(waits_for_the_disk, "the cursor to be moved to disk", 60)
                assert pool.submit(ask, other, "SELECT count(note) FROM t").result(30) == [(300_000,)]
            assert idle.execute("MOVE ALL IN c").statusmessage == "MOVE 299990"
