"""Nodes that run, but cannot do their part: a coordinator that is cut off, and a leader of etcd that is slow."""

import contextlib
import os
import re
import subprocess
import time

import psycopg
import pytest

import machines
from cluster import Cluster, comes_true, wait_until
from keepers import commit, keepers_of, way_on
from test_etcd import complaint

pytestmark = pytest.mark.root
SEVERAL_EXAMINATIONS_S = 12


def by_psql(url, coordinators, **login):
    """Not by psycopg, which has a loop of its own over the hosts, and goes on after any error."""
    place = psycopg.conninfo.make_conninfo(url, host=",".join(it.host for it in coordinators), **login)
    done = subprocess.run(["psql", "-XAt", place, "-c", "TABLE t"], capture_output=True, text=True, timeout=120)
    return (done.stdout + done.stderr).strip()


@pytest.mark.parametrize("lost", ["etcd", "its quorum", "the workers"])
def test_a_coordinator_that_is_cut_off_sends_new_clients_to_the_next(start_cluster, lost):
    cluster = start_cluster(workers=1, coordinators=2)
    first, second = cluster.coordinators
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS n")
    cluster.sql("CREATE USER ann PASSWORD 'ann-secret'; GRANT SELECT ON t TO ann")
    near, *far = cluster.catalogs
    cuts = {
        "etcd": [([first], cluster.catalogs)],
        "its quorum": [([first, near], far)],
        "the workers": [([first], cluster.workers)],
    }
    ann = {"user": "ann", "password": "ann-secret"}
    with contextlib.ExitStack() as stack:
        for cut in cuts[lost]:
            stack.enter_context(machines.cut(*cut))
        wait_until(lambda: "connect to another" in complaint(first), "the coordinator to say so")
        wait_until(lambda: first.metric("berth_catalog_out_of_reach") == (lost != "the workers"), "its metric")
        for url, login in (first.url, ann), (first.reader_url, {}):
            wait_until(lambda: by_psql(url, [first, second], **login) == "1", "an answer of the second")
    wait_until(lambda: by_psql(first.url, [first], **ann) == "1", "an answer of the first")
    first.wait_healthy()


def test_the_files_admin_is_sent_on_only_to_a_coordinator_that_is_known_to_serve(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    first, second = cluster.coordinators
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS n")
    with second.connect(application_name="there"):
        there = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'there'"
        wait_until(lambda: cluster.sql(there), "the first to know of the second")

    def is_sent_on():
        with machines.cut([first], cluster.catalogs):
            return comes_true(lambda: by_psql(first.url, [first, second]) == "1" and not first.is_healthy(), 30)

    # On a busy machine, the second may miss etcd for a moment too.
    assert any(first.wait_healthy() or is_sent_on() for _ in range(5))
    with machines.cut(cluster.coordinators, cluster.catalogs):
        wait_until(lambda: not first.is_healthy() and not second.is_healthy(), "both to say so")
        wait_until(lambda: "connect to another" in by_psql(first.reader_url, [first]), "logins to be refused")
        assert cluster.sql("SELECT count(*) FROM system.workers") == [(1,)]


@pytest.fixture
def cluster(tmp_path):
    """In memory, so that no disk is slow but those that a test slows."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path], check=True)
    try:
        with Cluster(tmp_path / "cluster", workers=1, coordinators=2) as cluster:
            yield cluster
        assert not cluster.panics()
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


@contextlib.contextmanager
def slow_disk(member):
    """Not so slow that etcd's own election would replace a leader."""
    delay = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=200ms"]
    argv = ["strace", "-f", "-o", os.devnull, *delay, "-p", str(member.pid)]
    with subprocess.Popen(argv, stderr=subprocess.PIPE) as strace:
        try:
            assert b"attached" in strace.stderr.readline()
            yield
        finally:
            strace.kill()


def lossy_link(member, others):
    """A fifth of the packets are lost, each way."""
    there = ", ".join(it.host for it in others)
    ways = [f"ip saddr {member.host} ip daddr {{{there}}}", f"ip saddr {{{there}}} ip daddr {member.host}"]
    return machines.dropping(f"{way} numgen random mod 5 == 0" for way in ways)


def metrics(member):
    def read():
        with contextlib.suppress(OSError):
            return member.metrics()

    return wait_until(read, f"the metrics of {member.name}")


def leader(cluster):
    leading = lambda: [it for it in cluster.catalogs if metrics(it)["etcd_server_is_leader"]]
    return wait_until(lambda: len(found := leading()) == 1 and found[0], "one leader")


def challenges(cluster, fault):
    name = f'berth_catalog_leaders_challenged_total{{fault="{fault}"}}'
    return sum(metrics(member)[name] for member in cluster.catalogs)


@pytest.mark.parametrize("fault", ["disk", "loss"])
def test_an_ailing_leader_of_etcd_is_replaced_and_named(cluster, fault):
    # etcd's own election may come first.
    for _ in range(20):
        ailing, before = leader(cluster), challenges(cluster, fault)
        others = [it for it in cluster.catalogs if it is not ailing]
        with slow_disk(ailing) if fault == "disk" else lossy_link(ailing, others):
            wait_until(lambda: any(metrics(it)["etcd_server_is_leader"] for it in others), "another leader")
            commit(cluster, "s")
        if challenges(cluster, fault) > before:
            break
    assert challenges(cluster, fault) > before
    lines = [line for it in others for line in it.log.read_text().splitlines() if "standing for election" in line]
    assert any(f'"leader":"{ailing.name}"' in line for line in lines)


@pytest.mark.parametrize("trouble", ["all disks", "all links", "one link"])
def test_no_follower_stands_where_none_would_lead_better(cluster, trouble):
    first = leader(cluster)
    second, third = (it for it in cluster.catalogs if it is not first)
    troubles = {
        "all disks": [slow_disk(it) for it in cluster.catalogs],
        "all links": [lossy_link(first, [second, third]), lossy_link(second, [third])],
        "one link": [lossy_link(first, [second])],
    }
    with contextlib.ExitStack() as stack:
        for each in troubles[trouble]:
            stack.enter_context(each)
        # While they set in, one member may really have been the worst.
        time.sleep(SEVERAL_EXAMINATIONS_S)
        before = challenges(cluster, "disk") + challenges(cluster, "loss")
        time.sleep(SEVERAL_EXAMINATIONS_S)
        assert challenges(cluster, "disk") + challenges(cluster, "loss") == before


def test_a_coordinator_that_is_cut_off_from_a_sound_cluster_accepts_no_loss(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    first, second = cluster.coordinators
    cluster.sql("CREATE TABLE t (n INT) WITH (buckets = 1)")
    with first.connect() as db, machines.cut([first], cluster.workers[:2]):
        wait_until(lambda: "cut off from most workers" in complaint(first), "the coordinator to say so")
        cluster.sql("INSERT INTO t VALUES (1)", coordinator=1)
        with pytest.raises(psycopg.OperationalError, match="cut off from most workers"):
            first.connect(user="nobody", password="x")
        with pytest.raises(psycopg.Error, match="unless another coordinator serves") as advice:
            db.execute("TABLE t")
        version = re.search(r"accept-loss-after (\d+)", str(advice.value))[1]
        offered = subprocess.run([*first.argv, "--accept-loss-after", version], capture_output=True, text=True)
        assert offered.returncode != 0 and "another coordinator serves" in offered.stderr
    assert cluster.sql("TABLE system.losses", coordinator=1) == []


def test_no_loss_is_accepted_beside_a_coordinator_that_serves_though_most_workers_are_in_reach(start_cluster):
    cluster = start_cluster(workers=7, coordinators=2)
    first = cluster.coordinators[0]
    cluster.sql("CREATE TABLE t (n INT) WITH (buckets = 1)")
    wait_until(lambda: len(keepers_of(cluster)) == 5, "five keepers")
    with machines.cut([first], keepers_of(cluster)[:3]):
        version, _ = way_on(first, "TABLE t; CREATE SCHEMA IF NOT EXISTS s")
        offered = subprocess.run([*first.argv, "--accept-loss-after", str(version)], capture_output=True, text=True)
        assert offered.returncode != 0 and "another coordinator serves" in offered.stderr
    assert cluster.sql("TABLE system.losses", coordinator=1) == []
