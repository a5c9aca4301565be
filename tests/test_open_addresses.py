"""Where a node still believes what a name or an address seems to say."""

import os
import shlex
import shutil
import subprocess

import pytest

from cluster import Cluster, comes_true
from faults.machines import dropping, own_network
from keepers import answer, commit, cut_power, snapshot, start
from known_bugs import expect, known_bug
from test_certificates import settings
from test_members import reconfigure

pytestmark = pytest.mark.root


@known_bug("a member's report does not say whose it is, so one that reaches itself takes that for another's word")
def test_a_member_with_an_old_disk_does_not_answer_for_a_lost_one(tmp_path):
    with own_network(), Cluster(tmp_path / "cluster", workers=1, flags=["--catalog", "etcd"]) as cluster:
        _, lost, forgetful = cluster.catalogs
        commit(cluster, "earlier")
        put_back = snapshot([forgetful], tmp_path / "disks")
        commit(cluster, "later")
        lost.kill()
        commit(cluster, "last")
        cut_power([forgetful])
        put_back()
        # As when DNS still gives the lost member's old address, which this one has now.
        rule = f"ip daddr {lost.host} dnat to {forgetful.host};"
        chain = f"chain out {{ type nat hook output priority -100; {rule} }};"
        subprocess.run(["nft", f"table ip moved {{ {chain} }}"], check=True)
        forgetful.start(wait=False)
        has_quorum = comes_true(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s") is None, 90)
        expect(not has_quorum, "it has voted with no word from the lost member")


def with_hosts(node, line, tmp_path):
    """Has the node start with an `/etc/hosts` of its own."""
    hosts = tmp_path / f"{node.name}.hosts"
    hosts.write_text(f"{line}\n")
    # A copy of another test's mount would keep that disk from coming back after its power cut.
    let_go = f"findmnt -rno TARGET | grep -F {shlex.quote(f'{tmp_path.parents[1]}/')} | xargs -r umount --lazy"
    enter = f'{let_go}; mount --bind "$0" /etc/hosts && exec "$@"'
    node.argv[:0] = [shutil.which("unshare"), "--mount", "--propagation=private", "sh", "-c", enter, str(hosts)]
    node.environment = {"PATH": os.environ["PATH"]}


@known_bug("a worker that listens on every address advertises the loopback address of its machine's own name")
def test_a_worker_advertises_no_address_that_only_its_own_machine_has(tmp_path):
    with own_network(), Cluster(tmp_path / "cluster", workers=1) as cluster:
        [coordinator], [worker], real = cluster.coordinators, cluster.workers, "10.77.0.2"
        cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
        cut_power(cluster.nodes)
        subprocess.run(["ip", "address", "add", real, "dev", "lo"], check=True)
        reconfigure(worker, worker.host, "0.0.0.0")
        for name, port in ("node-port", "7411"), ("http-port", "7412"):
            reconfigure(worker, settings(worker)[name], port)
        worker.argv += ["--advertise", "machine"]
        # Debian's installer gives a machine's own name that address, which no other machine can reach.
        with_hosts(worker, "127.0.1.1 machine", tmp_path)
        with_hosts(coordinator, f"{real} machine", tmp_path)
        try:
            with dropping(["ip daddr 127.0.1.1"]):
                start(cluster.nodes)
                has_ended = lambda: not worker.is_running()
                is_settled = comes_true(lambda: has_ended() or answer(cluster, "TABLE t") == [(1,)], 30)
                assert coordinator.is_running()
                assert not has_ended() or "127.0.1.1" in worker.log.read_text(), worker.log.read_text()[-500:]
                expect(is_settled, "the worker neither serves nor refuses to start")
        finally:
            cut_power(cluster.nodes)
