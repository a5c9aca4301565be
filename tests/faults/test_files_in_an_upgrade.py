"""Files are read and loaded while workers of the last release run beside those of this build."""

import contextlib
from unittest import mock

import pytest

import cluster as clusters
import releases
import upgrade
from cluster import BERTH, Cluster
from lakes import text


@pytest.mark.parametrize("coordinator", ["old", "new"])
def test_files_are_read_while_workers_are_of_two_builds(tmp_path, coordinator):
    for number in range(200):
        text(tmp_path / f"files/{number}.csv", "price;day\n2,5;25/04/2024\n")
    with contextlib.ExitStack() as stack:
        with mock.patch.object(clusters, "BERTH", releases.V0_2_1):
            cluster = stack.enter_context(Cluster(tmp_path / "cluster", workers=3))
        for node in cluster.workers[:1] + (cluster.coordinators if coordinator == "new" else []):
            upgrade.replace(cluster, node, BERTH)
        db = stack.enter_context(cluster.connect())
        db.execute("SET berth.width = widest; CREATE TABLE t (price FLOAT8, day DATE)")
        db.execute(f"COPY t FROM '{tmp_path}/files' (FORMAT csv, HEADER MATCH)")
        for source in "t", f"read_csv('{tmp_path}/files')":
            assert db.execute(f"SELECT price, day::text FROM {source}").fetchall() == [(2.5, "2024-04-25")] * 200
