"""The keepers in an upgrade from 0.2.0, and in its rollback."""

import base64
import contextlib
import itertools
import json
from unittest import mock

import pytest

import cluster as clusters
import machines
import releases
import upgrade
from cluster import BERTH, wait_until
from keepers import SCHEMA, answer, commit, cut_power, enlarge_catalog, first_rows, snapshot, start
from test_etcd import etcdctl

STEPS = "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'step%'"


@contextlib.contextmanager
def released(folder, coordinators):
    with mock.patch.object(clusters, "BERTH", releases.V0_2), clusters.Cluster(folder, 3, coordinators) as cluster:
        yield cluster


@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_each_build_brings_back_what_the_other_has_confirmed(tmp_path, coordinators):
    with released(tmp_path / "cluster", coordinators) as cluster:
        control, nodes = cluster.catalogs + cluster.coordinators, list(itertools.chain(*upgrade.steps(cluster)))
        steps = [(node, BERTH) for node in nodes] + [(node, releases.V0_2) for node in reversed(nodes)]
        for number, (node, binary) in enumerate(steps, 1):
            restore = snapshot(control, tmp_path / str(number))
            commit(cluster, f"step{number}")
            stopped = control if node in control else [*control, node]
            cut_power(stopped)
            restore()
            node.argv[0] = str(binary)
            start(stopped)
            for at in range(coordinators):
                assert first_rows(cluster, STEPS, at) == [(number,)]
            for each in stopped:
                each.wait_healthy()


@pytest.mark.root
def test_etcd_gets_nothing_new_until_the_upgrade_is_finished(tmp_path):
    with machines.own_network(), released(tmp_path, 2) as cluster:
        enlarge_catalog(cluster)
        for node in itertools.chain(*upgrade.steps(cluster)):
            upgrade.replace(cluster, node, BERTH)
        cluster.coordinators[1].kill()
        machines.throttle(cluster.coordinators[0], cluster.workers, "8mbit")

        def stored(key):
            found = json.loads(etcdctl(cluster.catalogs[0], "get", f"/berth/{key}").stdout).get("kvs", [])
            return b"".join(base64.b64decode(pair["value"]) for pair in found)

        def news_after_a_slow_repair():
            earlier = stored("term")
            cluster.workers[0].restart()
            wait_until(lambda: stored("term") != earlier, "the repair")
            # The outer key has its time of issue, in Unix seconds.
            return bool(stored("progress")), b"unix" in stored("term")

        assert news_after_a_slow_repair() == (False, False)
        wait_until(lambda: answer(cluster, "FINISH UPGRADE") is None, "the upgrade")
        assert news_after_a_slow_repair() == (True, True)


def test_an_embedded_catalogs_coordinator_is_upgraded_while_a_keeper_is_down(tmp_path):
    with released(tmp_path, 1) as cluster:
        commit(cluster, "s")
        for worker in cluster.workers[:2]:
            upgrade.replace(cluster, worker, BERTH)
        cluster.workers[2].kill()
        upgrade.replace(cluster, cluster.coordinators[0], BERTH)
        assert first_rows(cluster, SCHEMA) == [(1,)]
        commit(cluster, "later")
