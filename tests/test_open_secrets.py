"""What a purge still leaves of a value, and what a worker's key still opens."""

import socket
import ssl
import struct
import subprocess
import time

import pytest

from cluster import comes_true, wait_until
from known_bugs import expect, known_bug
from test_certificates import settings


@known_bug("all workers share one key")
def test_each_worker_has_a_certificate_of_its_own(start_cluster):
    cluster = start_cluster(workers=2)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(cluster.dir / "credentials/node.pem", cluster.dir / "credentials/node.key")

    def certificate_of(worker):
        address = worker.host, int(settings(worker)["node-port"])
        with context.wrap_socket(socket.create_connection(address, 60)) as stream:
            return stream.getpeercert(binary_form=True)

    first, second = map(certificate_of, cluster.workers)
    assert first and second
    expect(first != second, "both show the same certificate")


@known_bug("etcd's write-ahead log keeps the entries that a purge has trimmed")
@pytest.mark.without_history
def test_etcds_files_lose_the_values_of_a_purged_row(start_cluster):
    cluster, salary = start_cluster(workers=1, flags=["--catalog", "etcd"]), 98765.4321
    stored, folder = struct.pack(">d", salary), cluster.dir / "credentials"

    def files_with_it():
        files = [file for member in cluster.catalogs for file in member.data_dir.rglob("*.wal")]
        return [file.name for file in files if stored in file.read_bytes()]

    def is_trimmed():
        flags = [f"--cacert={folder}/authority.pem", f"--cert={folder}/node.pem", f"--key={folder}/node.key"]
        endpoint = f"--endpoints=https://{settings(cluster.coordinators[0])['etcd'][0]}"
        live = subprocess.run(["etcdctl", endpoint, *flags, "get", "", "--prefix"], capture_output=True)
        return live.returncode == 0 and stored not in live.stdout

    cluster.sql("CREATE TABLE t (salary FLOAT8); INSERT INTO t VALUES (0), (1e9)")
    cluster.sql(f"INSERT INTO t VALUES ({salary})")
    assert files_with_it() and not is_trimmed()
    cluster.sql(f"DELETE FROM t WHERE salary = {salary}")
    cluster.sql("VACUUM t")
    wait_until(lambda: is_trimmed() or time.sleep(1), "the log to be trimmed", 180)
    expect(comes_true(lambda: not files_with_it(), 2), files_with_it())
