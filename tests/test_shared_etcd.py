"""Berth compacts the etcd that it runs itself, and leaves the history of any other alone."""

import json
import subprocess

from cluster import by_hand, comes_true, free_port, wait_until
from test_etcd import etcdctl

# Several rounds of garbage collection.
LONG_ENOUGH_TO_COMPACT_S = 20


def test_the_history_of_an_etcd_that_others_use_is_kept(tmp_path):
    clients, peers = (f"http://127.0.0.1:{free_port()}" for _ in range(2))

    def ask_etcd(*arguments):
        return subprocess.run(["etcdctl", f"--endpoints={clients}", *arguments], capture_output=True, text=True)

    flags = [f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}", f"--listen-peer-urls={peers}"]
    flags += [f"--initial-advertise-peer-urls={peers}", f"--initial-cluster=default={peers}"]
    with subprocess.Popen(["etcd", f"--data-dir={tmp_path}/etcd", *flags], stderr=subprocess.DEVNULL) as etcd:
        try:
            wait_until(lambda: ask_etcd("endpoint", "health").returncode == 0, "etcd to start")
            first = json.loads(ask_etcd("put", "theirs", "old", "--write-out=json").stdout)["header"]["revision"]
            ask_etcd("put", "theirs", "new")
            ports = ["--port", 0, "--node-port", 0, "--http-port", 0]
            with by_hand("coordinator", "--data-dir", tmp_path / "c", "--etcd", clients, *ports) as coordinator:
                wait_until(lambda: ask_etcd("get", "--prefix", "--keys-only", "/berth/").stdout, "the catalog")
                old = ["get", "theirs", f"--rev={first}", "--print-value-only"]
                assert not comes_true(lambda: ask_etcd(*old).stderr, LONG_ENOUGH_TO_COMPACT_S)
                assert ask_etcd(*old).stdout == "old\n" and coordinator.poll() is None
        finally:
            etcd.kill()


def test_members_compact_their_own_history_with_no_coordinator(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    for coordinator in cluster.coordinators:
        coordinator.kill()
    member = cluster.catalogs[0]
    first = json.loads(etcdctl(member, "put", "key", "old").stdout)["header"]["revision"]
    etcdctl(member, "put", "key", "new")
    wait_until(lambda: "compacted" in etcdctl(member, "get", "key", f"--rev={first}").stderr, "a compaction")
