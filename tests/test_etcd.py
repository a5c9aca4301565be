"""etcd members that die, and come back with their own disk, an old one or none; and an etcd that is full."""

import contextlib
import filecmp
import json
import shutil
import subprocess
import time
import tomllib
import urllib.error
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


def restart_with(cluster, key, value):
    """One member at a time."""
    for member in cluster.catalogs:
        lines = [f"{name} = {json.dumps(each)}\n" for name, each in (settings(member) | {key: value}).items()]
        Path(member.argv[-1]).write_text("".join(lines))
        member.restart()


def etcdctl(member, *arguments, certificate=True, text=None):
    folder, port = settings(member)["credentials"], settings(member)["port"]
    command = ["etcdctl", f"--endpoints=https://{member.host}:{port}", f"--cacert={folder}/authority.pem"]
    command += [f"--cert={folder}/node.pem", f"--key={folder}/node.key"] if certificate else []
    return subprocess.run([*command, "--write-out=json", *arguments], input=text, capture_output=True, text=True)


def status(member):
    return json.loads(etcdctl(member, "endpoint", "status").stdout)[0]["Status"]


def identity(member):
    return status(member)["header"]["member_id"]


def complaint(member):
    """What /healthz says against the member."""
    try:
        member.get("/healthz")
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError:
        pass
    return ""


@contextlib.contextmanager
def logs(member, words):
    """Ends once the member has logged `words` anew."""
    before = member.log.read_text().count(words)
    yield
    wait_until(lambda: member.log.read_text().count(words) > before, f"{member.name} to log {words!r}")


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


def run(*command):
    subprocess.run(list(map(str, command)), check=True)


@contextlib.contextmanager
def block_snapshot(member, folder):
    """Moves the member to a block device, and copies that while it runs. The copy keeps every inode and time."""
    image, snapshot = folder / "disk", folder / "snapshot"

    def roll_back():
        wait_until(lambda: subprocess.run(["umount", member.data_dir]).returncode == 0, "the disk to be let go")
        run("mount", "-o", "loop", snapshot, member.data_dir)

    member.kill()
    run("mkfs.ext4", "-q", "-d", member.data_dir, image, "512M")
    run("mount", "-o", "loop", image, member.data_dir)
    try:
        member.start()
        run("fsfreeze", "--freeze", member.data_dir)
        try:
            run("cp", "--sparse=always", image, snapshot)
        finally:
            run("fsfreeze", "--unfreeze", member.data_dir)
        yield roll_back
    finally:
        run("umount", "--lazy", member.data_dir)


@contextlib.contextmanager
def bad_disk(member, disk, folder):
    """Yields a function that gives the member, once it is stopped, its disk of now or none."""
    if disk == "blocks":
        with block_snapshot(member, folder) as roll_back:
            yield roll_back
        return
    member.pause()
    old = member.copy_disk(folder / f"{member.name}-{disk}")
    member.resume()

    def in_place():
        for path in filter(Path.is_file, old.glob("member/*/*")):
            (member.data_dir / path.relative_to(old)).write_bytes(path.read_bytes())

    yield {
        "old": lambda: member.restore_disk(old),
        "synced": lambda: sync(old, member.data_dir),
        "in place": in_place,
        "empty": member.wipe,
        "missing": lambda: shutil.rmtree(member.data_dir),
    }[disk]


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


@pytest.mark.parametrize("entries_between_snapshots", [10_000, 10])
def test_every_member_in_turn_returns_with_a_bad_disk(cluster, tmp_path, entries_between_snapshots):
    """With frequent snapshots, the logs that were copied no longer reach back to the old disk's."""
    restart_with(cluster, "entries-between-snapshots", entries_between_snapshots)
    with contextlib.ExitStack() as stack:
        disks = zip(cluster.catalogs, ["empty", "missing", "old"])
        spoilers = [stack.enter_context(bad_disk(member, disk, tmp_path)) for member, disk in disks]
        for member, spoil in zip(cluster.catalogs, spoilers):
            before = identity(member)
            for _ in range(10):
                expected = add_row(cluster)
            member.kill()
            spoil()
            member.start()
            assert identity(member) == before
    cluster.down()
    assert total(cluster.up()) == expected


@pytest.mark.parametrize("after_s", [0.03, 0.1, 0.3])
def test_crashes_while_a_member_copies_another_cost_no_quorum_for_good(cluster, after_s):
    copying, *others = cluster.catalogs
    expected = add_row(cluster)
    copying.kill()
    copying.wipe()
    for crashing in (copying, *others):
        if not copying.is_running():
            copying.start(wait=False)
        time.sleep(after_s)
        crashing.restart(wait=False)
    for member in cluster.catalogs:
        member.wait_healthy()
    others[0].kill()
    assert wait_until(lambda: answer(cluster), "a quorum") == expected


def test_a_disk_that_is_lost_while_another_member_is_down_costs_no_quorum_for_good(cluster):
    lagging, whole, wiped = cluster.catalogs
    lagging.kill()
    expected = add_row(cluster)
    wiped.kill()
    wiped.wipe()
    wiped.start(wait=False)
    lagging.start()
    wiped.wait_healthy()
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


@pytest.mark.parametrize("disk", ["empty", "old", "synced", "in place", pytest.param("blocks", marks=pytest.mark.root)])
def test_a_forgetful_member_does_not_help_a_lagging_one_to_lose_a_commit(cluster, tmp_path, disk):
    knowing, forgetful, lagging = cluster.catalogs
    with bad_disk(forgetful, disk, tmp_path) as spoil:
        lagging.kill()
        expected = add_row(cluster)
        for node in (knowing, forgetful, cluster.coordinators[1]):
            node.kill()
        spoil()

        # These two are a majority, and neither has the commit.
        forgetful.start(wait=False)
        lagging.start(wait=False)
        time.sleep(LONG_ENOUGH_TO_ELECT_S)
        assert not lagging.is_healthy() and not forgetful.is_healthy()
        assert answer(cluster) is None
        for says in (complaint(forgetful), forgetful.log.read_text()):
            assert f"waits to hear from {knowing.name}" in says

        for member in (knowing, forgetful, lagging):
            member.wait_healthy() if member.is_running() else member.start()
        knowing.kill()
        cluster.coordinators[1].start()
        assert total(cluster, coordinator=1) == expected


def test_an_old_disk_does_not_vote_for_a_lagging_member_that_kept_running(cluster, tmp_path):
    knowing, forgetful, lagging = cluster.catalogs
    with bad_disk(forgetful, "in place", tmp_path) as spoil:
        lagging.pause()
        # More than the kernel would keep for the paused member.
        for _ in range(20):
            wait_until(lambda: not put_a_megabyte(knowing, "filler"), "a leader")
        expected = add_row(cluster)
        knowing.pause()
        forgetful.kill()
        spoil()
    lagging.resume()
    forgetful.start(wait=False)
    time.sleep(LONG_ENOUGH_TO_ELECT_S)
    assert not lagging.is_healthy() and not forgetful.is_healthy()
    knowing.resume()
    forgetful.wait_healthy()
    assert wait_until(lambda: answer(cluster), "an answer") == expected


def test_an_old_disk_has_every_commit_before_its_etcd_first_runs(cluster, tmp_path):
    """The only member that shared a commit with it is lost for good at that moment."""
    knowing, forgetful, lagging = cluster.catalogs
    with bad_disk(forgetful, "in place", tmp_path) as spoil:
        lagging.kill()
        expected = add_row(cluster)
        for node in (forgetful, knowing, *cluster.coordinators):
            node.kill()
        spoil()
    # Those two can only wait and answer: they have no etcd to run, so no leader helps.
    idle = tmp_path / "idle"
    idle.write_text('#!/bin/sh\n[ "$1" = --version ] && exec echo etcd Version: 3.4.0\nexec /bin/sleep 600\n')
    idle.chmod(0o755)
    with contextlib.ExitStack() as stack:
        for member in (knowing, lagging):
            stack.enter_context(by_hand(*member.argv[1:], "--etcd-binary", idle))
        with logs(forgetful, "the log has caught up"):
            forgetful.start(wait=False)
    lagging.wipe()
    berth(*lagging.argv[1:], "--vouch", "present")
    lagging.start()
    cluster.coordinators[0].start()
    assert total(cluster) == expected


def test_all_crash_just_after_one_was_replaced_and_another_loses_its_disk(cluster):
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


@pytest.mark.parametrize("file", ["snap/db", "wal/*.wal"])
def test_a_restart_mends_a_damaged_member(cluster, file):
    member = cluster.catalogs[0]
    cluster.sql("CREATE TABLE tides (flood BIGINT)")
    [path] = member.data_dir.glob(f"member/{file}")
    wait_until(lambda: b"flood" in path.read_bytes(), "etcd to write it")
    member.kill()
    path.write_bytes(path.read_bytes().replace(b"flood", b"blood"))
    member.start()
    held = etcdctl(member, "get", "--prefix", "/berth/", "--write-out=simple", "--hex").stdout.replace("\\x", "")
    assert b"flood".hex() in held and b"blood".hex() not in held


def test_two_members_go_on_without_the_third_if_an_operator_says_so(cluster):
    knowing, lagging, gone = cluster.catalogs
    lagging.kill()
    expected = add_row(cluster)
    gone.kill()
    lagging.start(wait=False)
    wait_until(lambda: "--vouch present" in complaint(lagging), "it to say what to do")
    berth(*lagging.argv[1:], "--vouch", "present")
    assert wait_until(lambda: answer(cluster), "a quorum") == expected
    # The word counts once.
    lagging.restart(wait=False)
    wait_until(lambda: f"waits to hear from {gone.name}" in complaint(lagging), "it to wait again")


def test_one_surviving_disk_is_enough_only_if_an_operator_says_so(cluster):
    expected = add_row(cluster)
    survivor = leader(cluster)
    cluster.down()
    lost = [member for member in cluster.catalogs if member is not survivor]
    for member in lost:
        member.wipe()
    assert "lost their disks" in berth("up", "--dir", cluster.dir, "--timeout", "3s", check=False).stderr
    berth(*lost[0].argv[1:], "--vouch", "present")
    assert total(cluster.up()) == expected
    assert add_row(cluster) == total(cluster, coordinator=1)


def test_three_empty_disks_are_no_new_cluster(cluster):
    cluster.down()
    for member in cluster.catalogs:
        member.wipe()
    assert "no member has any data" in berth("up", "--dir", cluster.dir, "--timeout", "3s", check=False).stderr


def test_a_copy_of_a_stopped_cluster_serves(cluster, tmp_path):
    expected = add_row(cluster)
    cluster.down()
    with Cluster(shutil.copytree(cluster.dir, tmp_path / "copy"), workers=3, coordinators=2) as restored:
        assert total(restored) == expected


def put_a_megabyte(member, key):
    """Returns etcd's complaint, if any."""
    return etcdctl(member, "put", key, text="x" * 10**6).stderr


def test_an_etcd_that_is_full_of_history_makes_room(cluster):
    restart_with(cluster, "quota", "8MiB")
    expected = total(cluster)
    for coordinator in cluster.coordinators:
        coordinator.kill()
    wait_until(lambda: "space exceeded" in put_a_megabyte(cluster.catalogs[0], "filler"), "etcd to be full")
    cluster.coordinators[0].start()
    assert add_row(cluster) == (expected[0] + 1, expected[1] + 1)
    assert max(status(member)["dbSize"] for member in cluster.catalogs) < 4 << 20


def test_an_etcd_that_stays_full_says_so_and_recovers_with_a_larger_quota(cluster):
    rows, sum_before = total(cluster)
    for number in range(10):
        assert not put_a_megabyte(cluster.catalogs[0], f"filler{number}")
    restart_with(cluster, "quota", "8MiB")
    wait_until(lambda: "raise `quota`" in leader(cluster).log.read_text(), "the leader to say what to do")
    with pytest.raises(psycopg.errors.DiskFull, match="etcd is full"):
        cluster.sql("INSERT INTO numbers VALUES (1)")
    with logs(cluster.coordinators[1], "etcd is full"):
        cluster.coordinators[1].restart(wait=False)
    restart_with(cluster, "quota", "64MiB")
    cluster.coordinators[1].wait_healthy()
    wait_until(lambda: not status(cluster.catalogs[0]).get("errors"), "the alarm to be cleared")
    assert add_row(cluster) == total(cluster, coordinator=1) == (rows + 1, sum_before + 1)


def test_a_worker_finds_the_coordinators_in_etcd(cluster, tmp_path):
    given = settings(cluster.coordinators[0])
    flags = ["--name", "guest", "--data-dir", tmp_path / "guest", "--node-port", 0, "--http-port", 0]
    with by_hand("worker", *flags, "--etcd", ",".join(given["etcd"]), "--credentials", given["credentials"]):
        wait_until(lambda: cluster.sql("SELECT 1 FROM system.workers WHERE name = 'guest'"), "the worker to join")
