"""A catalog goes back to a moment when something had only begun: the cluster's install, or a repair."""

import base64
import json
import re
import subprocess
from pathlib import Path

import pytest

from cluster import BERTH, berth, wait_until
from keepers import SCHEMA, answer, commit, cut_power, first_rows, keepers_of, snapshot, start
from test_etcd import etcdctl

EMPTY = "the catalog is empty"


def vouch(nodes):
    for node in nodes:
        berth(*node.argv[1:], "--vouch", "new")


def test_a_word_that_comes_after_the_workers_does_not_stay(start_cluster):
    cluster = start_cluster(workers=1)
    for _ in range(2):
        vouch(cluster.coordinators)
        wait_until(lambda: not (cluster.coordinators[0].data_dir / "new-cluster").exists(), "the word to go", 30)


@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_disks_from_before_the_first_worker_wait_for_those_with_data(start_cluster, tmp_path, coordinators):
    cluster = start_cluster(workers=3, coordinators=coordinators)
    coordinator, (empty, *sound) = cluster.coordinators[0], cluster.workers
    control, config = [*cluster.catalogs, coordinator], Path(coordinator.argv[-1])
    cut_power(cluster.nodes)
    for node in cluster.nodes:
        node.wipe()
    config.write_text(re.sub("established.*", "", config.read_text()))
    vouch(control)
    start(control)
    coordinator.wait_healthy()
    restore = snapshot(cluster.catalogs or [coordinator], tmp_path)
    start(cluster.workers)
    wait_until(lambda: answer(cluster, "SELECT count(*) FROM system.keepers") == [(3,)], "three keepers")
    commit(cluster, "s")

    cut_power(cluster.nodes)
    restore()
    empty.wipe()
    complaints = coordinator.log.read_text().count(EMPTY)
    start([*control, empty])
    wait_until(lambda: empty.is_healthy() or coordinator.log.read_text().count(EMPTY) > complaints, "its call")
    assert answer(cluster, SCHEMA) in ["58000", "lost"]
    start(sound)
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_a_disk_from_between_the_word_and_the_first_start_begins_no_cluster(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    (coordinator,), (empty, *sound) = cluster.coordinators, cluster.workers
    cut_power(cluster.nodes)
    for node in cluster.nodes:
        node.wipe()
    config = Path(coordinator.argv[-1])
    config.write_text(re.sub("established.*", "", config.read_text()))
    vouch([coordinator])
    disk = coordinator.copy_disk(tmp_path / "told")
    start(cluster.nodes)
    wait_until(lambda: answer(cluster, "SELECT count(*) FROM system.keepers") == [(3,)], "three keepers")
    commit(cluster, "s")

    cut_power(cluster.nodes)
    coordinator.restore_disk(disk)
    empty.wipe()
    complaints = coordinator.log.read_text().count(EMPTY)
    start([coordinator, empty])
    wait_until(lambda: empty.is_healthy() or coordinator.log.read_text().count(EMPTY) > complaints, "its call")
    assert answer(cluster, SCHEMA) in ["58000", "lost"]
    start(sound)
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_a_running_coordinator_repairs_etcd_that_goes_back_to_the_middle_of_a_repair(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    member = cluster.catalogs[0]

    def term():
        found = wait_until(lambda: etcdctl(member, "get", "/berth/term").stdout, "etcd")
        return base64.b64decode(json.loads(found)["kvs"][0]["value"])

    def put_term(value):
        command = [*etcdctl(member, "version").args[:-1], "put", "/berth/term"]
        wait_until(lambda: subprocess.run(command, input=value, capture_output=True).returncode == 0, "etcd")

    def term_before_a_repair():
        earlier = term()
        cluster.workers[0].restart()
        wait_until(lambda: term() != earlier, "the repair")
        return earlier

    wait_until(lambda: len(keepers_of(cluster)) == 3, "three keepers")
    first = term_before_a_repair()
    cut_power(cluster.coordinators)
    # A repair claims its ballot first, and writes its term last.
    second = term()
    put_term(first)
    restore = snapshot(cluster.catalogs, tmp_path)
    put_term(second)
    cluster.coordinators[0].start()
    term_before_a_repair()
    commit(cluster, "s")

    cut_power(cluster.catalogs)
    restore()
    start(cluster.catalogs)
    assert first_rows(cluster, SCHEMA) == [(1,)]
    commit(cluster, "later")


def test_a_coordinator_of_another_user_can_open_the_word(tmp_path):
    subprocess.run([BERTH, "coordinator", "--data-dir", tmp_path, "--vouch", "new"], umask=0o077, check=True)
    word = tmp_path / "new-cluster"
    mode = word.stat().st_mode
    word.unlink()
    assert mode & 0o044 == 0o044
