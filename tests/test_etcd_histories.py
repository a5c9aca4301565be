"""etcd's members go on without one of them, and with a disk of a history that was given up."""

import contextlib
import json

import pytest

from cluster import ask, berth, comes_true, wait_until
from keepers import SCHEMA, answer, commit, cut_power, first_rows, paused, snapshot, start
from known_bugs import expect, known_bug
from test_etcd import etcdctl


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=3, coordinators=2)


def start_healthy(members):
    start(members)
    for member in members:
        member.wait_healthy(90)


def raise_term(members):
    for _ in range(3):
        cut_power(members)
        start_healthy(members)


def found_anew(members):
    cut_power(members)
    for member in members:
        member.wipe()
        berth(*member.argv[1:], "--vouch", "new")
    start_healthy(members)


def check_it_copies_before_it_votes(odd, stopped):
    odd.log.write_text("")
    start_healthy(stopped)
    log = odd.log.read_text()
    assert "copied another member's data" in log.partition("tried the database")[0], "it voted with that disk"


@known_bug("with one member of etcd down, a restart of another stops the catalog")
def test_a_member_restarts_while_another_is_down(cluster):
    down, restarted, _ = cluster.catalogs
    down.kill()
    commit(cluster, "earlier")
    restarted.restart(wait=False)
    expect(comes_true(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s") is None, 60))


@contextlib.contextmanager
def hung_member_that_alone_has_commits(cluster, tmp_path):
    """Yields the other two, which have been started."""
    knowing, forgetful, lagging = cluster.catalogs
    commit(cluster, "s")
    lagging.kill()
    restore = snapshot([forgetful], tmp_path)
    for number in range(300):
        assert answer(cluster, f"COMMENT ON SCHEMA s IS '{number}'") is None
    with paused([knowing]):
        forgetful.kill()
        restore()
        start([forgetful, lagging])
        yield forgetful, lagging


def test_a_member_that_hung_while_an_operator_overrode_the_others_wait_rejoins(cluster, tmp_path):
    with hung_member_that_alone_has_commits(cluster, tmp_path) as others:
        cut_power(cluster.coordinators)
        for member in others:
            berth(*member.argv[1:], "--vouch", "present")
        for member in others:
            member.wait_healthy(90)
    # No coordinator runs, so only a copy of the others' history could make the tips equal.
    tip = lambda member: json.loads(etcdctl(member, "get", "--consistency=s", "/berth/tip").stdout or "{}").get("kvs")
    theirs = wait_until(lambda: tip(others[0]), "the others' tip")
    hung = cluster.catalogs[0]
    first_pid = hung.pid

    def has_their_tip():
        # As `Restart=always` does, in the unit that Berth comes with.
        if not hung.is_running():
            assert hung.pid == first_pid, "it has ended again"
            assert "given up this one's history" in hung.log.read_text(), "it has crashed"
            hung.start(wait=False)
        return tip(hung) == theirs

    assert comes_true(has_their_tip, 20)
    assert "standing for election" not in hung.log.read_text().rpartition("given up this one's history")[0]
    hung.wait_healthy()
    others[0].kill()
    start(cluster.coordinators)
    assert first_rows(cluster, "SELECT obj_description('s'::regnamespace, 'pg_namespace')") == [("299",)]
    commit(cluster, "later")


def test_a_member_that_hung_while_another_got_an_old_disk_rejoins(cluster, tmp_path):
    with hung_member_that_alone_has_commits(cluster, tmp_path) as (forgetful, _):
        assert not comes_true(forgetful.is_healthy, 50), "they gave up entries that a running member has committed"
    for member in cluster.catalogs:
        member.wait_healthy()
    forgetful.kill()
    commit(cluster, "later")


def test_two_members_that_go_on_without_a_commit_lose_nothing_and_the_third_rejoins(cluster, tmp_path):
    knowing, forgetful, lagging = cluster.catalogs
    lagging.kill()
    restore = snapshot([forgetful], tmp_path)
    commit(cluster, "s")
    cut_power([knowing, forgetful, *cluster.coordinators])
    restore()
    for member in (forgetful, lagging):
        berth(*member.argv[1:], "--vouch", "present")
    start_healthy([forgetful, lagging])
    start(cluster.coordinators)
    assert first_rows(cluster, SCHEMA) == [(1,)]
    start_healthy([knowing])
    forgetful.kill()
    commit(cluster, "later")


def test_a_disk_from_before_etcd_was_founded_anew_is_replaced(cluster, tmp_path):
    members, odd = cluster.catalogs, cluster.catalogs[0]
    raise_term(members)
    restore = snapshot([odd], tmp_path)
    found_anew(members)
    commit(cluster, "s")
    for number in range(300):
        answer(cluster, f"COMMENT ON SCHEMA s IS '{number}'")
    cut_power(members)
    restore()
    check_it_copies_before_it_votes(odd, members)
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_a_much_longer_log_of_an_earlier_history_does_not_replace_that_of_running_members(cluster, tmp_path):
    members, odd = cluster.catalogs, cluster.catalogs[0]
    for member in members:
        member.argv[2:2] = ["--entries-between-snapshots", "100"]
    raise_term(members)
    commit(cluster, "earlier")
    with cluster.connect() as db:
        for number in range(1500):
            ask(db, f"COMMENT ON SCHEMA earlier IS '{number}'")
    # The log of a copy begins at its donor's last snapshot.
    odd.kill()
    odd.wipe()
    start_healthy([odd])
    restore = snapshot([odd], tmp_path)
    found_anew(members)
    commit(cluster, "s")
    odd.kill()
    restore()
    check_it_copies_before_it_votes(odd, [odd])
    assert first_rows(cluster, SCHEMA) == [(1,)]
    # If all start together, nothing shows which is the later. They agree on one, and the keepers do the rest.
    cut_power(members)
    restore()
    start_healthy(members)
    assert first_rows(cluster, SCHEMA) == [(1,)]
