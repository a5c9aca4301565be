"""What a worker's key cannot do, and certificates that are renewed while the cluster runs."""

import socket
import ssl
import subprocess
import time
import tomllib

import psycopg
import pytest

from cluster import berth, fill, total, wait_until


def settings(node):
    return tomllib.loads(open(node.argv[node.argv.index("--config") + 1]).read())


def renew(cluster, valid_for):
    berth("credentials", "--dir", cluster.dir / "credentials", "--valid-for", valid_for)


def call_as(cluster, holder, node, number):
    """Makes a call that has no body, with this holder's key, and says whether it was answered."""
    folder, context = cluster.dir / "credentials", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(folder / f"{holder}.pem", folder / f"{holder}.key")
    with context.wrap_socket(socket.create_connection((node.host, int(settings(node)["node-port"])), 10)) as stream:
        reader = stream.makefile("rb")
        start = reader.read(6)
        stream.sendall(start + reader.read(start[5]))
        stream.sendall((11).to_bytes(4, "little") + b"\0" + number.to_bytes(2, "little") + bytes(8))
        try:
            return len(reader.read(4)) == 4
        except OSError:
            return False


def test_a_workers_key_passes_for_no_coordinators(start_cluster):
    cluster = start_cluster(workers=3, flags=["--catalog", "etcd"])
    folder, coordinator, list_views, list_seconds = cluster.dir / "credentials", cluster.coordinators[0], 39, 14
    for node, call in [(cluster.workers[0], list_views), (coordinator, list_seconds)]:
        assert call_as(cluster, "node", node, call) and not call_as(cluster, "worker", node, call)

    def etcd_admits(holder):
        flags = [f"--cacert={folder}/authority.pem", f"--cert={folder}/{holder}.pem", f"--key={folder}/{holder}.key"]
        command = ["etcdctl", f"--endpoints=https://{settings(coordinator)['etcd'][0]}", *flags, "get", "x"]
        return subprocess.run([*command, "--command-timeout=2s"], capture_output=True).returncode == 0

    assert etcd_admits("node") and not etcd_admits("worker")

    for suffix in ["pem", "key"]:
        (folder / f"node.{suffix}").write_bytes((folder / f"worker.{suffix}").read_bytes())
    # It follows the files apart for clients, for peers, for etcd and for the catalog's key.
    wait_until(lambda: coordinator.log.read_text().count("renewed certificate") >= 4, "the coordinator to show it")
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        coordinator.connect(sslmode="verify-ca", sslrootcert=folder / "authority.pem")
    cluster.workers[0].kill()
    cluster.workers[0].start(wait=False)
    wait_until(lambda: "not a coordinator's" in cluster.workers[0].log.read_text(), "the worker to refuse it")


def test_certificates_are_renewed_without_a_stop_and_the_old_ones_expire(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    expected, folder = fill(cluster), cluster.dir / "credentials"
    nodes = cluster.coordinators + cluster.workers

    def expiries():
        return [node.metric("berth_certificate_expiry_seconds") - time.time() for node in nodes]

    assert all(364 * 86400 < left <= 365 * 86400 for left in expiries())
    renew(cluster, "20s")
    ends_at = time.time() + 21
    for suffix in ["pem", "key"]:
        (folder / f"old.{suffix}").write_bytes((folder / f"node.{suffix}").read_bytes())
    wait_until(lambda: max(expiries()) <= 20, "all to take up the short ones")
    renew(cluster, "30d")
    wait_until(lambda: min(expiries()) > 86400, "all to take up the long ones")
    time.sleep(max(0, ends_at - time.time()))

    with pytest.raises((OSError, IndexError)):
        call_as(cluster, "old", cluster.workers[0], 39)
    # Each of these makes the others connect anew.
    for node in cluster.catalogs + cluster.workers[:2]:
        node.restart()
    for index, node in enumerate(cluster.coordinators):
        node.connect(sslmode="verify-full", sslrootcert=folder / "authority.pem", channel_binding="require").close()
        wait_until(lambda: cluster.sql("SELECT DISTINCT state FROM system.workers", None, index) == [("up",)], "all")
        cluster.sql("INSERT INTO numbers VALUES (0)", coordinator=index)
    assert total(cluster) == (expected[0] + 2, expected[1])
