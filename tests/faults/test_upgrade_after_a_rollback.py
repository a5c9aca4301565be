"""An upgrade is rolled back, and later begun again."""

from unittest import mock

import pytest

import cluster as clusters
import releases
import upgrade
from cluster import BERTH, wait_until
from keepers import SCHEMA, answer, commit, first_rows, offer_of
from test_etcd import etcdctl


@pytest.mark.parametrize("is_slow", [False, True], ids=["at once", "after its session has expired"])
def test_restarts_between_two_upgrades_need_no_operator(tmp_path, is_slow):
    with mock.patch.object(clusters, "BERTH", releases.V0_2_1), clusters.Cluster(tmp_path / "cluster", 3, 2) as cluster:
        worker, (first, second) = cluster.workers[0], cluster.coordinators
        commit(cluster, "s")
        for node in (worker, first):
            upgrade.replace(cluster, node, BERTH)
        assert first_rows(cluster, SCHEMA) == [(1,)]
        for node in (first, worker, *cluster.catalogs, second):
            upgrade.replace(cluster, node, releases.V0_2_1)
        upgrade.replace(cluster, worker, BERTH)
        first.argv[0] = str(BERTH)
        first.kill()
        sessions = lambda: etcdctl(cluster.catalogs[0], "get", "--prefix", "/berth/session/").stdout.count('"key"')
        wait_until(lambda: not is_slow or sessions() == 1, "its session to expire")
        first.start(wait=False)
        wait_until(lambda: offer_of(first) or answer(cluster, SCHEMA) == [(1,)], "an answer or a question")
        assert clusters.comes_true(lambda: answer(cluster, SCHEMA) == [(1,)], 10)
