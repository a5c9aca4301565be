"""etcd members that die, and come back with their own disk, an old one or none."""

import filecmp
import json
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

import psycopg
import pytest

from cluster import Cluster, berth, by_hand, fill, total, wait_until

# Many election timeouts: a member that was going to vote would have by then.
LONG_ENOUGH_TO_ELECT_S = 6


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    fill(cluster)
    return cluster


def settings(node):
    return tomllib.loads(Path(node.argv[-1]).read_text())


def etcdctl(member, *arguments, certificate=True):
    folder, port = settings(member)["credentials"], settings(member)["port"]
    command = ["etcdctl", f"--endpoints=https://{member.host}:{port}", f"--cacert={folder}/authority.pem"]
    command += [f"--cert={folder}/node.pem", f"--key={folder}/node.key"] if certificate else []
    return subprocess.run([*command, "--write-out=json", *arguments], capture_output=True, text=True)


def identity(member):
    return json.loads(etcdctl(member, "endpoint", "status").stdout)[0]["Status"]["header"]["member_id"]


def leader(cluster):
    leading = lambda: [member for member in cluster.catalogs if member.metric("etcd_server_is_leader")]
    return wait_until(leading, "a leader")[0]


def answer(cluster, coordinator=0):
    """The table's total, or None if the catalog is out of reach."""
    try:
        return total(cluster, coordinator)
    except psycopg.Error as error:
        assert error.sqlstate == "58000", error


def add_row(cluster):
    rows, sum_so_far = total(cluster)
    cluster.sql("INSERT INTO numbers VALUES (1)")
    return rows + 1, sum_so_far + 1


def sync(source, target):
    """As rsync would: a file that is the same in both is not touched."""
    is_same = lambda old, new: Path(new).exists() and filecmp.cmp(old, new, shallow=False)
    copy = lambda old, new: is_same(old, new) or shutil.copy2(old, new)
    shutil.copytree(source, target, copy_function=copy, dirs_exist_ok=True)


def spoil(member, disk, old):
    if disk == "old":
        member.restore_disk(old)
    elif disk == "synced":
        sync(old, member.data_dir)
    elif disk == "empty":
        member.wipe()
    else:
        shutil.rmtree(member.data_dir)


def test_the_pid_is_etcd_itself_and_it_wants_a_certificate(cluster):
    member = cluster.catalogs[0]
    assert Path(f"/proc/{member.pid}/comm").read_text() == "etcd\n"
    assert etcdctl(member, "get", "key").returncode == 0
    assert etcdctl(member, "get", "key", certificate=False).returncode != 0


def test_a_second_copy_of_a_member_leaves_the_first_alone(cluster):
    member = cluster.catalogs[0]
    before = identity(member)
    assert "already in use" in berth(*member.argv[1:], check=False).stderr
    assert identity(member) == before


def test_losing_the_leader_fails_no_query_or_commit(cluster):
    for _ in range(3):
        lost = leader(cluster)
        lost.kill()
        assert add_row(cluster) == total(cluster, coordinator=1)
        lost.start()
    paused = leader(cluster)
    paused.pause()
    assert add_row(cluster) == total(cluster, coordinator=1)
    paused.resume()
    assert add_row(cluster) == total(cluster, coordinator=1)


@pytest.mark.root
def test_members_can_be_cut_off_by_their_addresses(cluster):
    first = leader(cluster)
    second, third = (member for member in cluster.catalogs if member is not first)
    with first.cut_off():
        wait_until(lambda: any(member.metric("etcd_server_is_leader") for member in (second, third)), "another leader")
        first.restart(wait=False)
        expected = add_row(cluster)
        with second.cut_off():
            assert answer(cluster) is None
    for member in cluster.catalogs:
        member.wait_healthy()
    assert total(cluster, coordinator=1) == expected


def test_every_member_in_turn_returns_with_a_bad_disk_under_a_new_identity(cluster, tmp_path):
    for member, disk in zip(cluster.catalogs, ["empty", "missing", "old"]):
        before = identity(member)
        member.pause()
        old = member.copy_disk(tmp_path / disk)
        member.resume()
        expected = add_row(cluster)
        member.kill()
        spoil(member, disk, old)
        member.start()
        assert identity(member) != before
    cluster.down()
    assert total(cluster.up()) == expected


def test_a_disk_that_is_lost_while_another_member_rejoins_costs_no_quorum_for_good(cluster):
    rejoining, whole, wiped = cluster.catalogs
    before = identity(rejoining)
    listed = json.loads(etcdctl(whole, "member", "list").stdout)["members"]
    peer_url = next(member["peerURLs"][0] for member in listed if member["ID"] == before)
    rejoining.kill()
    add_row(cluster)
    # As far as a member gets by itself before it needs the leader.
    assert etcdctl(whole, "member", "remove", f"{before:x}").returncode == 0
    assert etcdctl(whole, "member", "add", "any", "--learner", f"--peer-urls={peer_url}").returncode == 0
    expected = add_row(cluster)
    wiped.kill()
    wiped.wipe()
    wiped.start()
    rejoining.start()
    whole.kill()
    assert wait_until(lambda: answer(cluster), "a quorum") == expected


@pytest.mark.parametrize("after_s", [0.05, 0.15, 0.3, 0.6])
def test_a_disk_that_is_lost_while_another_member_restarts_costs_no_quorum_for_good(cluster, after_s):
    wiped = leader(cluster)
    restarted, whole = (member for member in cluster.catalogs if member is not wiped)
    before = identity(restarted)
    restarted.kill()
    expected = add_row(cluster)
    restarted.start(wait=False)
    time.sleep(after_s)
    wiped.kill()
    wiped.wipe()
    wiped.start()
    restarted.wait_healthy()
    assert identity(restarted) == before
    whole.kill()
    assert wait_until(lambda: answer(cluster), "a quorum") == expected


@pytest.mark.parametrize("disk", ["empty", "old", "synced"])
def test_a_forgetful_member_does_not_help_a_lagging_one_to_lose_a_commit(cluster, tmp_path, disk):
    knowing, forgetful, lagging = cluster.catalogs
    forgetful.pause()
    old = forgetful.copy_disk(tmp_path / "old")
    forgetful.resume()
    lagging.kill()
    expected = add_row(cluster)
    knowing.kill()
    forgetful.kill()
    spoil(forgetful, disk, old)

    # These two are a majority, and neither has the commit.
    forgetful.start(wait=False)
    lagging.start(wait=False)
    time.sleep(LONG_ENOUGH_TO_ELECT_S)
    assert not lagging.is_healthy() and not forgetful.is_healthy()
    assert answer(cluster) is None

    knowing.start()
    forgetful.wait_healthy()
    assert wait_until(lambda: answer(cluster), "an answer") == expected


def test_an_old_disk_that_fools_the_witness_loses_nothing_by_voting_in_its_trial(cluster):
    """The only member that shared a commit with it is lost for good just as the trial starts."""
    knowing, forgetful, lagging = cluster.catalogs
    forgetful.pause()
    old = {path: path.read_bytes() for path in forgetful.data_dir.glob("member/*/*") if path.suffix != ".tmp"}
    forgetful.resume()
    lagging.kill()
    expected = add_row(cluster)
    for node in (forgetful, knowing, *cluster.coordinators):
        node.kill()
    # In place, which is all that the witness sees of a snapshot that rolls it back too.
    for path, content in old.items():
        path.write_bytes(content)
    token = forgetful.data_dir / "member/run"
    before = token.read_text()
    for member in (knowing, lagging):
        member.start(wait=False)
    knowing.wait_healthy()
    forgetful.start(wait=False)
    wait_until(lambda: token.read_text() != before, "the trial")
    knowing.kill()
    cluster.coordinators[0].start()
    assert total(cluster) == expected


def test_all_crash_just_after_a_promotion_and_one_loses_its_disk(cluster):
    expected = add_row(cluster)
    for coordinator in cluster.coordinators:
        coordinator.kill()
    cluster.node("e2").kill()
    cluster.node("e2").wipe()
    cluster.node("e2").start()
    for member in cluster.catalogs:
        member.kill()
    cluster.node("e1").wipe()
    assert total(cluster.up()) == expected


def test_one_surviving_disk_is_enough_if_an_operator_says_so(cluster):
    expected = add_row(cluster)
    survivor = leader(cluster)
    cluster.down()
    lost = [member for member in cluster.catalogs if member is not survivor]
    for member in lost:
        member.wipe()
    berth(*lost[0].argv[1:], "--vouch", "empty")
    assert total(cluster.up()) == expected
    assert add_row(cluster) == total(cluster, coordinator=1)


def test_a_copy_of_a_stopped_cluster_serves_only_if_it_is_called_restored(cluster, tmp_path):
    expected = add_row(cluster)
    cluster.down()
    copy = shutil.copytree(cluster.dir, tmp_path / "copy")
    assert "may be old or empty" in berth("up", "--dir", copy, "--timeout", "3s", check=False).stderr
    with Cluster(copy, workers=3, coordinators=2, flags=["--restored"]) as restored:
        assert total(restored) == expected


def test_a_worker_finds_the_coordinators_in_etcd(cluster, tmp_path):
    given = settings(cluster.coordinators[0])
    flags = ["--name", "guest", "--data-dir", tmp_path / "guest", "--node-port", 0, "--http-port", 0]
    with by_hand("worker", *flags, "--etcd", ",".join(given["etcd"]), "--credentials", given["credentials"]):
        wait_until(lambda: cluster.sql("SELECT 1 FROM system.workers WHERE name = 'guest'"), "the worker to join")
