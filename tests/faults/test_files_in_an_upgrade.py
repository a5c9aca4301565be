"""Nodes of 0.2.0 know nothing of what a statement has settled about its files, and still read them beside this build."""

import contextlib
from unittest import mock

import pytest

import cluster as clusters
import releases
import upgrade
from cluster import BERTH, Cluster
from lakes import text


@pytest.mark.parametrize("upgraded", ["workers", "coordinators"])
def test_files_are_read_while_only_one_role_is_upgraded(tmp_path, upgraded):
    for name in "ab":
        text(tmp_path / f"files/{name}.csv", "price;day\n2,5;25/04/2024\n")
    with contextlib.ExitStack() as stack:
        with mock.patch.object(clusters, "BERTH", releases.V0_2):
            cluster = stack.enter_context(Cluster(tmp_path / "cluster", workers=1))
        for node in getattr(cluster, upgraded):
            upgrade.replace(cluster, node, BERTH)
        cluster.sql("CREATE TABLE t (price FLOAT8, day DATE)")
        cluster.sql(f"COPY t FROM '{tmp_path}/files' (FORMAT csv, HEADER MATCH)")
        for source in "t", f"read_csv('{tmp_path}/files')":
            assert cluster.sql(f"SELECT price, day::text FROM {source}") == [(2.5, "2024-04-25")] * 2
