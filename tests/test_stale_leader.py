"""A log with a gap behind its checkpoint, as a stale leader of 0.3.0 left it. The catalog's simulation has the stale leaders."""

import base64
import json

import pytest

from aftermath import check_recovered
from cluster import fill, total, wait_until
from keepers import answer, enlarge_catalog, first_rows, paused, start
from test_etcd import complaint, etcdctl


def keys_under(cluster, prefix):
    found = json.loads(etcdctl(cluster.catalogs[0], "get", "--prefix", "--keys-only", f"/berth/{prefix}").stdout)
    return [base64.b64decode(pair["key"]).decode() for pair in found.get("kvs", ())]


def trim_past_the_checkpoint(cluster):
    first, *_, last = keys_under(cluster, "log/")
    etcdctl(cluster.catalogs[0], "del", first, last).check_returncode()


def trim_the_checkpoints_chunks(cluster):
    enlarge_catalog(cluster)
    # The purge asks for a checkpoint.
    before = set(keys_under(cluster, "chunk/"))
    cluster.sql("DELETE FROM numbers WHERE n = 0; INSERT INTO numbers VALUES (0)")
    cluster.sql("VACUUM numbers")
    checkpoint = lambda: etcdctl(cluster.catalogs[0], "get", "/berth/checkpoint").stdout.partition('"kvs"')[2]
    first = checkpoint()
    wait_until(lambda: checkpoint() != first, "a checkpoint")
    assert set(keys_under(cluster, "chunk/")) - before
    etcdctl(cluster.catalogs[0], "del", "--prefix", "/berth/chunk/").check_returncode()


@pytest.mark.parametrize("spoil", [trim_past_the_checkpoint, trim_the_checkpoints_chunks])
def test_coordinators_that_start_on_a_log_with_a_gap_repair_it(start_cluster, spoil):
    cluster = start_cluster(workers=3, coordinators=2)
    expected = fill(cluster)
    spoil(cluster)
    for node in cluster.coordinators:
        node.kill()
    start(cluster.coordinators)
    for coordinator in range(2):
        assert first_rows(cluster, "SELECT count(*), sum(n) FROM numbers", coordinator) == [expected]
    check_recovered(cluster)


def test_a_coordinator_that_has_slept_through_a_gap_repairs_it(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    with paused(cluster.coordinators[1:]):
        wait_until(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s") is None, "a commit")
        expected = fill(cluster)
        trim_past_the_checkpoint(cluster)
    assert first_rows(cluster, "SELECT count(*), sum(n) FROM numbers", 1) == [expected]
    assert total(cluster) == expected
    check_recovered(cluster)


def test_a_coordinator_that_cannot_read_the_log_is_not_healthy(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    expected = fill(cluster)
    # A copy of an old entry, behind the newest. Leases are renewed all the same.
    member, key = cluster.catalogs[0], f"/berth/log/{10**18:020}"
    (old,) = json.loads(etcdctl(member, "get", keys_under(cluster, "log/")[0]).stdout)["kvs"]
    value = "".join(f"\\x{byte:02x}" for byte in base64.b64decode(old["value"]))
    etcdctl(member, "txn", text=f'\nput {key} "{value}"\n\n\n').check_returncode()
    answer(cluster, "CREATE SCHEMA s")
    wait_until(lambda: any("no longer has" in complaint(node) for node in cluster.coordinators), "one to say so")
    etcdctl(member, "del", key).check_returncode()
    check_recovered(cluster)
    assert total(cluster) == expected
