"""Halfway through an upgrade from 0.1.0, a power cut leaves the same disks as a lost commit of that release."""

from unittest import mock

import pytest

import cluster as clusters
import releases
import upgrade
from cluster import BERTH, comes_true
from keepers import SCHEMA, answer, cut_power, first_rows, snapshot, start
from known_bugs import expect, known_bug
from test_keepers_in_an_upgrade import commit_on_the_release, roll


@pytest.fixture
def cluster(tmp_path):
    with mock.patch.object(clusters, "BERTH", releases.V0_1), clusters.Cluster(tmp_path / "cluster", 3, 2) as cluster:
        roll(cluster, upgrade.steps(cluster)[:2], BERTH)
        commit_on_the_release(cluster, "earlier")
        assert first_rows(cluster, SCHEMA) == [(0,)]
        yield cluster


@known_bug("0.1.0 confirms a commit that only etcd has, and serves without it once etcd has gone back")
def test_the_release_does_not_serve_without_a_commit_that_it_has_confirmed(cluster, tmp_path):
    cut_power([cluster.coordinators[0], *cluster.workers])
    restore = snapshot([*cluster.catalogs, cluster.coordinators[1]], tmp_path)
    commit_on_the_release(cluster, "s")
    cut_power(cluster.nodes)
    restore()
    start(cluster.nodes)
    expect(not comes_true(lambda: answer(cluster, SCHEMA, 1) == [(0,)], 120))


@known_bug("after a power cut beside a coordinator of 0.1.0, upgraded coordinators wait for an operator")
def test_a_plain_power_cut_needs_no_operator(cluster):
    cut_power(cluster.nodes)
    start(cluster.nodes)
    expect(comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 30))
