"""A copy of 0.2.0's disks must not be served while the original machines may only hang. To make the archive:

    BERTH_BINARY=path/to/berth PYTHONPATH=tests .venv/bin/python tests/compat/test_old_coordinator_that_hangs.py

Its addresses are fixed and its own, since what listens there holds up every cluster that is made from it.
"""

import json
import socket
import subprocess
import tempfile
from pathlib import Path

from archives import HERE, etcd_layout, pack, unpack
from cluster import BERTH, Cluster, wait_until
from keepers import first_rows

ARCHIVE = HERE / "folders/c10d57bf-fixed-addresses.tar.xz"


def test_it_is_waited_for_until_its_keepers_address_refuses(tmp_path):
    host, port = unpack(ARCHIVE, tmp_path)["keeper"].rsplit(":", 1)
    log = tmp_path / "logs/c0.log"

    def is_asked():
        return log.exists() and "make sure that the last coordinator has stopped" in log.read_text()

    cluster = Cluster(tmp_path, workers=3)
    # It takes connections and answers none, as a machine that hangs does.
    with socket.create_server((host, int(port))) as hung:
        up = subprocess.Popen([BERTH, "up", "--dir", tmp_path, *map(str, cluster.flags)], stdout=subprocess.DEVNULL)
        try:
            wait_until(lambda: is_asked() or up.poll() is not None, "the question")
            assert is_asked() and up.poll() is None
            hung.close()
            assert up.wait() == 0
            assert first_rows(cluster.up(), "TABLE t") == [(1,)]
        finally:
            up.wait()
            cluster.down()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        etcd_layout(folder, first_port=9800)
        layout = Path(folder) / "config/layout.toml"
        layout.write_text(layout.read_text().replace('"etcd"', '"embedded"'))
        with Cluster(folder, workers=3) as cluster:
            cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
            [(keeper,)] = cluster.sql("SELECT address FROM system.workers WHERE name = 'w0'")
        (cluster.dir / "answers.json").write_text(json.dumps({"keeper": keeper}))
        pack(ARCHIVE, folder, "answers.json", "data")
