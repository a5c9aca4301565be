"""The histories of `repeats.py`. For more than CI runs: HISTORIES=500 scripts/test tests/test_repeats_by_rows.py"""

import os
from collections import Counter

import pytest

from cluster import Cluster, wait_until
from keepers import first_rows
from repeats import KINDS, History

FIRST, HISTORIES = int(os.environ.get("FIRST_SEED", 0)), int(os.environ.get("HISTORIES", 6))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, coordinators=2) as cluster:
        yield cluster
    assert not cluster.panics()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(FIRST, FIRST + HISTORIES))
def test_a_repeat_that_succeeds_has_its_effect_once(cluster, tmp_path, kind, seed):
    assert History(cluster, tmp_path, kind, seed).walk(40)


def test_so_it_has_when_coordinators_are_killed(start_cluster, tmp_path):
    def kill(history):
        if history.now % 20 == 0:
            node = history.rng.choice(cluster.coordinators)
            node.kill(), node.start()
            wait_until(lambda: first_rows(cluster, f"SELECT count(*) FROM {history.name}.t"), "an answer")
            history.connect()

    cluster = start_cluster(workers=3, coordinators=2)
    outcomes = sum((History(cluster, tmp_path, kind, FIRST, kill).walk(40) for kind in KINDS), Counter())
    assert outcomes["stored again"] and outcomes["42710"]
