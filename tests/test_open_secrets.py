"""What a purge still leaves of a value, and what a worker's key still opens."""

import socket
import ssl
import struct
import subprocess
import time

import pytest

from cluster import comes_true, wait_until
from keepers import keepers_of, paused
from known_bugs import expect, known_bug
from test_certificates import settings
from test_erased_samples import summaries_in_backup
from test_erased_values import kept_by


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


@known_bug("a column's count of distinct values keeps bits of the hash of an erased value")
def test_a_backup_lacks_the_register_of_a_purged_value(db, tmp_path):
    db.execute("CREATE TABLE t AS SELECT 'kept' AS word")
    [before] = summaries_in_backup(db, "t", tmp_path / "before")
    db.execute("INSERT INTO t VALUES ('hush')")
    db.execute("DELETE FROM t WHERE word = 'hush'")
    db.execute("VACUUM t")
    [after] = summaries_in_backup(db, "t", tmp_path / "after")
    expect(after["registers"] == before["registers"])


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


@known_bug("a worker that is no longer a keeper keeps the log as it last had it")
def test_a_former_keeper_loses_the_log_from_before_a_purge(start_cluster):
    cluster = start_cluster(workers=6)
    wait_until(lambda: len(keepers_of(cluster)) == 5, "five keepers")
    cluster.sql("CREATE TABLE t AS SELECT 98765.4321::float8 AS salary")
    former = keepers_of(cluster)[0]
    with paused([former]):
        wait_until(lambda: former not in (now := keepers_of(cluster)) and len(now) == 5, "another keeper")
    present = keepers_of(cluster)[0]
    formers, presents = kept_by(former), kept_by(present)
    assert formers and presents
    cluster.sql("DELETE FROM t")
    cluster.sql("VACUUM t")
    wait_until(lambda: not presents & kept_by(present), "a keeper's log to be gone", 120)
    expect(comes_true(lambda: not formers & kept_by(former), 2))
