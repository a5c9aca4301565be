"""`berth upgrade`, followed as an operator would, from an earlier release and back."""

from unittest import mock

import pytest

import cluster as clusters
import releases
from cluster import BERTH, berth, build_of, fill, total, wait_until
from nemesis import attempt


def url_of_all(cluster):
    hosts = [each.url.partition("@")[2].partition("/")[0] for each in cluster.coordinators]
    return cluster.url.replace(hosts[0], ",".join(hosts)), dict(zip(hosts, cluster.coordinators))


@releases.each_release
def test_the_guide_leads_up_and_back_and_names_no_node_while_one_is_away(start_cluster, uncached, release):
    with mock.patch.object(clusters, "BERTH", release):
        cluster = start_cluster(workers=6, coordinators=2)
    expected, (url, coordinators) = fill(cluster), url_of_all(cluster)

    def follow(binary, most):
        names = []
        while len(names) < most and (
            said := berth("upgrade", "--url", url, "--wait=1m", "--to", build_of(binary)).stdout.split()
        ):
            node = cluster.node(said[1]) if said[0] == "worker" else coordinators[said[1]]
            node.stop()
            node.argv[0] = str(binary)
            node.start()
            names.append(node.name)
        return names

    def refusal():
        return berth("upgrade", "--url", url, "--wait", "0s", check=False)

    try:
        cluster.workers[4].kill()
        wait_until(lambda: "worker w4 is down" in refusal().stderr, "the guide to see it")
        assert (refusal().returncode, refusal().stdout) == (1, "")
        cluster.workers[4].start()

        assert follow(BERTH, most=4) == ["w0", "w3", "c0", "w1"]
        assert follow(release, most=9) == ["w1", "c0", "w0", "w3"]

        # As an evicted pod would, it comes out of turn.
        early = cluster.coordinators[0]
        early.stop()
        early.argv[0] = str(BERTH)
        early.start(wait=False)
        wait_until(lambda: "stands_aside" in early.log.read_text().rpartition('"starting"')[2], "it to stand aside")
        assert follow(BERTH, most=9) == ["w0", "w3", "w1", "w4", "c1", "w2", "w5"]
        assert total(cluster, 0) == total(cluster, 1) == expected
    finally:
        for node in cluster.nodes:
            node.kill()


@pytest.mark.parametrize(("early", "next_role"), [("coordinators", "worker"), ("workers", "coordinator")])
def test_the_guide_goes_on_after_a_whole_role_came_out_of_turn(start_cluster, early, next_role):
    with mock.patch.object(clusters, "BERTH", releases.V0_2_1):
        cluster = start_cluster(workers=3, coordinators=2)
    try:
        for node in getattr(cluster, early):
            node.stop()
            node.argv[0] = str(BERTH)
            node.start(wait=False)

        def named():
            return berth("upgrade", "--url", url_of_all(cluster)[0], "--wait=0s", check=False).stdout.split()[:1]

        up = "SELECT 1 FROM system.workers WHERE state <> 'other build'"
        wait_until(lambda: all(attempt(cluster.sql, up, coordinator=at) == [] for at in (0, 1)), "no worker to be up")
        assert wait_until(named, "the guide to name a node") == [next_role]
    finally:
        for node in cluster.nodes:
            node.kill()
