"""With default settings, an empty catalog is a lost one until an operator says that the cluster is new."""

import re
from pathlib import Path

import pytest

from cluster import berth, comes_true, wait_until
from keepers import SCHEMA, answer, commit, cut_power, first_rows, start


def lose_the_catalog(cluster, workers):
    """Starts it again on empty disks, with these workers on theirs. With etcd, coordinators keep their disks."""
    cut_power(cluster.nodes)
    for node in (cluster.catalogs or cluster.coordinators) + workers:
        node.wipe()
    for member in cluster.catalogs:
        berth(*member.argv[1:], "--vouch", "new")
    start(cluster.catalogs + cluster.coordinators + workers)


@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_a_cluster_is_new_only_once_for_each_word_of_an_operator(start_cluster, coordinators):
    cluster = start_cluster(workers=3, coordinators=coordinators)
    for coordinator in cluster.coordinators:
        config = Path(coordinator.argv[-1])
        config.write_text(re.sub("established.*", "", config.read_text()))
    lose_the_catalog(cluster, cluster.workers)
    wait_until(lambda: any("--vouch new" in it.log.read_text() for it in cluster.coordinators), "the way on", 30)
    for coordinator in cluster.coordinators:
        berth(*coordinator.argv[1:], "--vouch", "new")
    for node in cluster.nodes:
        node.wait_healthy()
    commit(cluster, "s")
    wait_until(lambda: not list(cluster.dir.glob("data/*/new-cluster")), "the word to be used up")

    lose_the_catalog(cluster, cluster.workers[:1])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 10), "it passes for a new cluster"
    start(cluster.workers[1:])
    assert first_rows(cluster, SCHEMA) == [(1,)]
