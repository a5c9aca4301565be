"""etcd members whose files were lost, shortened or damaged, while the others have no quorum to compare with."""

import os

import pytest

from cluster import fill, total, wait_until
from test_etcd import etcdctl, leader, restart_with


@pytest.fixture
def cluster(start_cluster):
    """Its members have snapshots, so their logs alone cannot rebuild their databases."""
    cluster = start_cluster(workers=3, coordinators=2)
    restart_with(cluster, "entries-between-snapshots", 20)
    fill(cluster)
    cluster.sql("CREATE TABLE tides (flood BIGINT)")
    wait_until(lambda: all(list(each.data_dir.glob("member/snap/*.snap")) for each in cluster.catalogs), "snapshots")
    wait_until(lambda: all(b"flood" in database(each).read_bytes() for each in cluster.catalogs), "etcd to write it")
    return cluster


def database(member):
    return member.data_dir / "member/snap/db"


def replace(member, old, new):
    contents = database(member).read_bytes()
    assert old in contents
    database(member).write_bytes(contents.replace(old, new))


def rot_a_value(member):
    replace(member, b"flood", b"blood")


def rot_a_key(member):
    """No checksum covers keys."""
    replace(member, b"/berth/tip", b"/berth/tap")


def rot_the_keys_of_the_log(member):
    replace(member, b"/berth/log/0", b"/berth/log/1")


def shorten_the_database(member):
    os.truncate(database(member), 2379)


def lose_the_database(member):
    database(member).unlink()


def lose_the_snapshots(member):
    for path in member.data_dir.glob("member/snap/*.snap"):
        path.unlink()


def shorten_the_log(member):
    for path in member.data_dir.glob("member/wal/*.wal"):
        os.truncate(path, 1000)


HARMS = [rot_a_value, rot_a_key, shorten_the_database, lose_the_database, lose_the_snapshots, shorten_the_log]


def assert_sound(member):
    read = lambda: etcdctl(member, "get", "--prefix", "/berth/", "--write-out=simple", "--hex").stdout
    held = wait_until(read, f"{member.name} to answer").replace("\\x", "")
    assert b"flood".hex() in held and b"/berth/tip".hex() in held
    assert b"blood".hex() not in held and b"/berth/tap".hex() not in held


def test_a_damaged_leader_that_returns_before_the_election_is_mended(cluster):
    expected = total(cluster)
    for harm in HARMS:
        member = leader(cluster)
        member.kill()
        harm(member)
        member.start()
        assert_sound(member)
    assert total(cluster) == expected


def test_a_damaged_member_is_mended_at_a_cold_start(cluster):
    expected = total(cluster)
    for turn, harm in enumerate(HARMS):
        for member in cluster.catalogs:
            member.kill()
        harm(cluster.catalogs[turn % 3])
        start_together(cluster.catalogs)
    assert total(cluster) == expected


def test_a_damaged_member_that_starts_with_another_does_not_keep_it_waiting(cluster):
    expected = total(cluster)
    for harm in rot_a_key, shorten_the_database:
        for member in cluster.catalogs[1:]:
            member.kill()
        harm(cluster.catalogs[2])
        start_together(cluster.catalogs[1:])
    assert total(cluster) == expected


@pytest.mark.parametrize("harm", [rot_a_value, rot_a_key, rot_the_keys_of_the_log, shorten_the_database])
def test_an_empty_member_does_not_keep_a_damaged_copy(cluster, harm):
    expected = total(cluster)
    # In both orders, so that the damaged member is once the first donor.
    for empty, damaged in [(0, 1), (0, 2)]:
        for member in cluster.catalogs:
            member.kill()
        cluster.catalogs[empty].wipe()
        harm(cluster.catalogs[damaged])
        start_together(cluster.catalogs)
    assert total(cluster) == expected


def start_together(members):
    for member in members:
        member.start(wait=False)
    for member in members:
        member.wait_healthy()
        assert_sound(member)
