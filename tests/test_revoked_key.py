"""The workers' key is revoked while the cluster runs."""

import socket
import ssl

import pytest

from cluster import ask, berth, fill, total, wait_until
from test_certificates import settings


def greeted(context, node):
    """An open connection, on which both ends have introduced themselves."""
    stream = context.wrap_socket(socket.create_connection((node.host, int(settings(node)["node-port"])), 60))
    reader = stream.makefile("rb")
    start = reader.read(6)
    stream.sendall(start + reader.read(start[5]))
    return reader


def test_a_revoked_key_loses_its_connections_and_gets_no_other(start_cluster):
    cluster = start_cluster(workers=3)
    expected, folder = fill(cluster), cluster.dir / "credentials"
    old = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    old.check_hostname, old.verify_mode = False, ssl.CERT_NONE
    old.load_cert_chain(folder / "worker.pem", folder / "worker.key")
    nodes = cluster.coordinators + cluster.workers
    connections = [greeted(old, node) for node in nodes]
    with cluster.connect() as db:
        berth("credentials", "--dir", folder, "--revoke-worker-key")
        for node, connection in zip(nodes, connections):
            assert connection.read(1) == b""
            with pytest.raises((OSError, IndexError)):
                greeted(old, node)
        wait_until(lambda: ask(db, "SELECT count(*) FROM numbers WHERE random() < 2") == [(expected[0],)], "a query")
        db.execute("INSERT INTO numbers VALUES (0)")
    assert total(cluster) == (expected[0] + 1, expected[1])
