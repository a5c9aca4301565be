"""An export beside a worker whose mount of the shared folder fails."""

import shutil
import subprocess

import pytest

from cluster import fill

pytestmark = [pytest.mark.root, pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")]


def test_an_export_goes_to_other_workers_when_one_cannot_sync(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    total, trace = fill(cluster), tmp_path / "trace"
    fail_syncs = ["strace", "-fy", "-o", trace, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"]
    with subprocess.Popen([*fail_syncs, "-p", str(cluster.workers[0].pid)], stderr=subprocess.PIPE) as strace:
        try:
            if b"attached" not in strace.stderr.readline():
                pytest.skip("may not trace processes")
            for number in range(50):
                place = tmp_path / f"export{number}"
                cluster.sql(f"COPY numbers TO '{place}' (FORMAT parquet)")
                assert cluster.sql(f"SELECT count(*), sum(n) FROM read_parquet('{place}')") == [total]
        finally:
            strace.terminate()
    assert "_staged-" in trace.read_text()
