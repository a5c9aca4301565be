"""Particular losses, which a random schedule meets too seldom or cannot tell apart."""

import copy
import os
import re
import signal
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

import abandon
import machines
from clients import STYLES
from cluster import ask, comes_true, fill, total, wait_until
from keepers import answer

# Ten seconds or so of CPU, in the fragments that read the relays and the skew splits.
ROWS, KEYS = 60_000, 6
SLOW_JOIN = "SELECT count(*) FROM pairs a JOIN pairs b ON a.k = b.k AND (a.n + b.n) % 2 = 0"
SLOW_JOINS = {
    "relay": (SLOW_JOIN.replace("a.k = b.k", "a.other = b.other"), "shuffle", "role = 'relay'"),
    "skew split": (SLOW_JOIN, "colocated", "skew_splits > 0 AND state = 'running'"),
}


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=lambda how: how.name)
@pytest.mark.parametrize("victim", SLOW_JOINS)
def test_a_query_outlives_its_relay_or_the_worker_of_a_skew_split(start_cluster, victim, how):
    cluster = start_cluster(workers=6, flags=["--worker-set", "threads=1"])
    cluster.sql("CREATE TABLE pairs (k BIGINT, other BIGINT, n BIGINT) WITH (buckets = 12)")
    cluster.sql(
        f"INSERT INTO pairs SELECT n % {KEYS}, n % {KEYS} AS other, n / {KEYS} FROM generate_series(0, {ROWS - 1}) t(n)"
    )
    sql, join, condition = SLOW_JOINS[victim]
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        for setting in [*STYLES["forced"], "berth.hedging = auto", f"berth.join = {join}"]:
            db.execute(f"SET {setting}")
        answer = pool.submit(lambda: db.execute(sql).fetchall())
        [(name,), *_] = wait_until(
            lambda: cluster.sql(f"SELECT worker FROM system.instances WHERE {condition}"), victim
        )
        cluster.node(name).kill() if how == signal.SIGKILL else cluster.node(name).pause()
        assert not answer.done(), "the loss came too late to matter"
        assert answer.result() == [(KEYS * (ROWS // KEYS) ** 2 // 2,)]


def test_a_long_query_outlives_four_kills_in_turn(start_cluster):
    cluster = start_cluster(workers=3, flags=["--worker-set", "threads=1"])
    cluster.sql("CREATE TABLE texts WITH (buckets = 1) AS SELECT md5(n::text) AS s FROM generate_series(1, 15000) g(n)")
    endless = "SELECT sum(levenshtein(repeat(s, 700), repeat(reverse(s), 7))) FROM texts"

    def busy():
        return [node for node in cluster.workers if any(it["kind"] == "instance" for it in node.instances())]

    with cluster.connect(options="-c statement_timeout=60s") as db, ThreadPoolExecutor() as pool:
        db.execute("SET berth.hedging = off; SET berth.skew_splitting = off")
        answer = pool.submit(ask, db, endless)
        for _ in range(4):
            wait_until(busy, "a worker to run the query")[0].restart()
            wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")
        if not comes_true(answer.done, 3):
            db.cancel()
    assert answer.result() == "57014"


@pytest.mark.parametrize("stage", ["f0", "f2"], ids=["finding matches", "pairing"])
def test_an_outer_join_to_a_hot_key_outlives_the_worker_of_a_skew_split(start_cluster, stage):
    cluster = start_cluster(workers=6, flags=["--worker-set", "threads=1"])
    for table, rows in [("few", 10_000), ("many", 40_000)]:
        cluster.sql(f"CREATE TABLE {table} (k BIGINT, n BIGINT) WITH (buckets = 12, colocate_with = 'keys')")
        cluster.sql(f"INSERT INTO {table} SELECT 0, n FROM generate_series(1, {rows}) t(n)")
    # Each row of `few` from 2,000 up has one match.
    sql = "SELECT count(*), count(b.n) FROM few a LEFT JOIN many b ON a.k = b.k AND (a.n + b.n) % 42000 = 0"
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("SET berth.always_split = on; SET berth.skew_splitting = always")
        answer = pool.submit(lambda: db.execute(sql).fetchall())
        running = (
            f"SELECT worker FROM system.instances WHERE fragment = '{stage}' AND skew_splits > 0 AND state = 'running'"
        )
        [(name,), *_] = wait_until(lambda: cluster.sql(running), "a skew split")
        cluster.node(name).kill()
        assert not answer.done(), "the loss came too late to matter"
        assert answer.result() == [(10_000, 8_001)]


def test_a_lost_output_is_made_again_before_its_reader_starts(start_cluster):
    cluster = start_cluster(flags=["--worker-set", "threads=1"])
    abandon.create(cluster)
    fill(cluster)
    sql = f"""
        SELECT k FROM (SELECT n % 7 AS k, count(*) AS c FROM numbers GROUP BY 1) groups
        WHERE c < (SELECT count(*) FROM ({abandon.ENDLESS["hash"]}) endless)"""

    def scans(condition):
        return cluster.sql(f"SELECT fragment, worker FROM system.instances WHERE {condition} ORDER BY fragment")

    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("SET berth.inline_bytes = 0; SET berth.hedging = off")
        pool.submit(db.execute, sql)
        try:
            [(fragment, holder), *_] = wait_until(lambda: scans("state = 'done' AND rows = 7"), "a scan")
            cluster.node(holder).kill()
            wait_until(lambda: scans(f"fragment = '{fragment}' AND cause = 'retry'"), "the scan to be retried", 20)
        finally:
            db.cancel()


def test_a_node_may_be_started_before_its_killed_process_has_let_go_of_its_ports(start_cluster):
    cluster = start_cluster(workers=3, flags=["--catalog", "etcd"])
    expected = fill(cluster)
    for node in (cluster.workers[0], cluster.coordinators[0], cluster.catalogs[0]):
        dying = copy.copy(node)
        dying.pause()
        starts = node.log.read_text().count('"starting"')
        node.start(wait=False)
        wait_until(lambda: node.log.read_text().count('"starting"') > starts, f"{node.name} to start")
        time.sleep(0.5)
        dying.kill()
        node.wait_healthy()
    assert total(cluster) == expected


def test_a_large_result_outlives_a_pause_of_its_holder(start_cluster):
    """And of every worker that could make it again, so that the query has to wait."""
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE notes (n BIGINT, body TEXT)")
    rows = 200_000
    cluster.sql(f"INSERT INTO notes SELECT n, repeat(md5(n::TEXT), 10) FROM generate_series(1, {rows}) t(n)")
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        result = db.cursor().stream("SELECT body FROM notes")
        next(result)
        holders = wait_until(lambda: [node for node in cluster.workers if holds_a_buffer(node)], "a holder")
        for node in cluster.workers:
            node.pause()
        rest = pool.submit(sum, (1 for _ in result))
        time.sleep(3.5)
        assert holders and not rest.done()
        for node in cluster.workers:
            node.resume()
        assert rest.result() == rows - 1


def holds_a_buffer(worker):
    return any(entry["kind"] == "buffer" for entry in worker.instances())


def test_a_query_outlives_the_lapse_of_all_its_leases(start_cluster):
    cluster = start_cluster(workers=40, flags=["--worker-set", "threads=1"])
    cluster.sql("CREATE TABLE pairs (other BIGINT, n BIGINT) WITH (bucket_by = 'n', buckets = 400)")
    cluster.sql(f"INSERT INTO pairs SELECT n % {KEYS}, n / {KEYS} FROM generate_series(0, {ROWS - 1}) t(n)")
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        for setting in [*STYLES["held"], "berth.join = shuffle", "berth.width = widest"]:
            db.execute(f"SET {setting}")
        answer = pool.submit(lambda: db.execute(SLOW_JOINS["relay"][0]).fetchall())
        wait_until(lambda: sum(map(holds_a_buffer, cluster.workers)) > 20, "the join's inputs")
        cluster.coordinators[0].pause()
        wait_until(lambda: not abandon.holdings(cluster.workers), "the leases to run out")
        cluster.coordinators[0].resume()
        assert answer.result() == [(KEYS * (ROWS // KEYS) ** 2 // 2,)]
    assert sum(node.metric("berth_expired_queries_total") for node in cluster.workers) > 20
    [(instances, retries)] = cluster.sql("SELECT instances, retries FROM system.queries ORDER BY retries DESC LIMIT 1")
    assert retries < 2 * instances, "each assignment was divided among its other voters"


@pytest.mark.root
def test_a_shuffle_is_answered_though_no_worker_can_reach_another(start_cluster):
    cluster = start_cluster(workers=12)
    cluster.sql("CREATE TABLE pairs (k BIGINT, other BIGINT, body TEXT) WITH (buckets = 48)")
    rows = 200_000
    cluster.sql(f"INSERT INTO pairs SELECT n, {rows} - n AS other, md5(n::TEXT) FROM generate_series(0, {rows}) t(n)")
    wait_until(lambda: not any(node.metric("berth_replicas_lagging") for node in cluster.workers), "all replicas")
    join = "SELECT count(*), count(DISTINCT a.body) FROM pairs a JOIN pairs b ON a.other = b.other"
    with cluster.connect() as db, machines.cut(cluster.workers, cluster.workers):
        for setting in [*STYLES["held"], "berth.join = shuffle"]:
            db.execute(f"SET {setting}")
        assert db.execute(join).fetchall() == [(rows + 1, rows + 1)]
    assert sum(node.metric("berth_proxied_pages_total") for node in cluster.workers) > 0


def outcome(db, sql):
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("loss", ["killed", "emptied"])
def test_only_queries_that_need_a_lost_bucket_fail(start_cluster, loss):
    cluster = start_cluster(workers=9)
    cluster.sql("CREATE TABLE keys (k BIGINT) WITH (buckets = 12)")
    cluster.sql("INSERT INTO keys SELECT * FROM generate_series(1, 60)")
    holders, rows = defaultdict(set), {}
    for bucket, worker, rows[bucket] in cluster.sql("SELECT bucket, worker, rows FROM system.replicas"):
        holders[bucket].add(worker)
    wait_until(lambda: not any(node.metric("berth_replicas_lagging") for node in cluster.workers), "all replicas")
    names = holders[max(rows, key=rows.get)]
    lost_rows = sum(rows[bucket] for bucket in holders if holders[bucket] == names)
    gone = [cluster.node(name) for name in names]
    for node in gone:
        node.kill()
    for node in gone if loss == "emptied" else []:
        node.wipe()
        node.start(wait=False)

    def ask(sql):
        with cluster.connect() as db:
            return outcome(db, sql)

    with ThreadPoolExecutor(16) as pool:
        everything = pool.submit(ask, "SELECT sum(k) FROM keys")
        answers = list(pool.map(ask, (f"SELECT k FROM keys WHERE k = {k}" for k in range(1, 61))))
    assert everything.result() == "58000"
    assert answers.count("58000") == lost_rows < 60
    assert all(answer in ("58000", [(k,)]) for k, answer in enumerate(answers, 1))

    if loss == "killed":
        for node in gone:
            node.start()
        assert ask("SELECT sum(k) FROM keys") == [(1830,)]


@pytest.mark.root
def test_a_coordinator_that_reaches_only_a_deposed_leader_reads_nothing_old(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    count, sum_before = fill(cluster)
    assert total(cluster) == (count, sum_before)
    leader = next(node for node in cluster.catalogs if node.metric("etcd_server_is_leader"))
    minority = [cluster.coordinators[0], leader]
    majority = [cluster.coordinators[1], *(node for node in cluster.catalogs if node is not leader)]
    with cluster.connect(0) as cut_off, cluster.connect(1) as other:
        with machines.cut(minority, majority):
            wait_until(lambda: outcome(other, "SELECT count(*) FROM numbers") == [(count,)], "a new leader")
            other.execute("INSERT INTO numbers VALUES (0)")
            assert outcome(cut_off, "SELECT count(*) FROM numbers") == "58000"
        healed = wait_until(
            lambda: (rows := outcome(cut_off, "SELECT count(*) FROM numbers")) != "58000" and rows, "c0"
        )
    assert healed == [(count + 1,)]


def leader_and_followers(cluster):
    leader = wait_until(lambda: [node for node in cluster.catalogs if node.metric("etcd_server_is_leader")], "one")[0]
    return leader, [node for node in cluster.catalogs if node is not leader]


def large_packets_of_etcds_leader(cluster):
    """Its heartbeats are small and get through, so it keeps leading, while its entries wait for TCP to send them again."""
    leader, followers = leader_and_followers(cluster)
    return [f"ip saddr {leader.host} ip daddr {node.host} meta length > 400" for node in followers]


@pytest.mark.root
@pytest.mark.parametrize("followers", ["may elect another", "are parted"])
def test_a_leader_of_etcd_that_loses_packets_fails_no_statement(start_cluster, followers):
    """Where no election can end the stall, the coordinators must wait for it."""
    cluster = start_cluster(workers=1, coordinators=2)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x")
    losses = large_packets_of_etcds_leader(cluster)
    if followers == "are parted":
        _, (one, other) = leader_and_followers(cluster)
        losses += [f"ip saddr {a.host} ip daddr {b.host}" for a, b in [(one, other), (other, one)]]
    with cluster.connect(0) as writer, cluster.connect(1) as reader, ThreadPoolExecutor(2) as pool:
        with machines.dropping(losses):
            inserted = pool.submit(outcome, writer, "INSERT INTO t VALUES (2) RETURNING x")
            read = pool.submit(outcome, reader, "SELECT min(x) FROM t")
            time.sleep(5.5)
        assert (inserted.result(), read.result()) == ([(2,)], [(1,)])


@pytest.mark.root
def test_a_leader_of_etcd_that_commits_nothing_is_deposed(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x")
    with cluster.connect() as db, machines.dropping(large_packets_of_etcds_leader(cluster)):
        assert outcome(db, "SELECT x FROM t") == [(1,)]


def losing_large_packets(sender, receivers):
    return machines.dropping(f"ip saddr {sender.host} ip daddr {node.host} meta length > 1500" for node in receivers)


# Its entry in the catalog's log is too large for such a link.
WIDE_TABLE = f"CREATE TABLE wide ({', '.join(f'column_{n} INT' for n in range(200))}) WITH (buckets = 1)"


@pytest.mark.root
def test_a_leader_of_etcd_whose_entries_never_arrive_is_replaced(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    leader, followers = leader_and_followers(cluster)
    with losing_large_packets(leader, followers):
        cluster.sql(WIDE_TABLE)
        assert cluster.sql("SELECT count(*) FROM wide", coordinator=1) == [(0,)]


@pytest.mark.root
def test_a_stalled_leader_that_is_elected_again_is_replaced(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    leader, followers = leader_and_followers(cluster)

    def parted(one, others):
        pairs = [pair for other in others for pair in [(one, other), (other, one)]]
        return machines.dropping(f"ip saddr {a.host} ip daddr {b.host}" for a, b in pairs)

    def leads():
        return leader.metric("etcd_server_is_leader")

    with cluster.connect() as db, ThreadPoolExecutor() as pool, losing_large_packets(leader, followers):
        # While the followers cannot vote for each other, only the longest log can win, which is the old leader's.
        with parted(followers[0], followers[1:]):
            pool.submit(outcome, db, WIDE_TABLE)
            time.sleep(1)
            with parted(leader, followers):
                wait_until(lambda: not leads(), "the leader to step down")
            leader_and_followers(cluster)
        wait_until(lambda: not leads(), "another leader", timeout=30)
        cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x", coordinator=1)


@pytest.mark.root
def test_a_member_that_restarts_helps_to_replace_a_stalled_leader(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    restarted, others = leader_and_followers(cluster)
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        restarted.kill()
        leader = wait_until(lambda: [node for node in others if node.metric("etcd_server_is_leader")], "a leader")[0]
        with losing_large_packets(leader, [node for node in cluster.catalogs if node is not leader]):
            restarted.start(wait=False)
            made = pool.submit(ask, db, WIDE_TABLE)
            is_made = comes_true(made.done, 15) and made.result() is None
    assert is_made, "nothing was committed"


@pytest.mark.root
def test_a_member_restarts_beside_a_stalled_leader_that_was_elected_again(start_cluster):
    """Such a leader answers no read, so the third member can prove nothing."""
    cluster = start_cluster(workers=1, coordinators=2)
    restarted, others = leader_and_followers(cluster)
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        restarted.kill()
        leader = wait_until(lambda: [node for node in others if node.metric("etcd_server_is_leader")], "a leader")[0]
        (follower,) = [node for node in others if node is not leader]
        wait_until(lambda: ask(db, "CREATE SCHEMA IF NOT EXISTS s") is None, "a commit")
        with losing_large_packets(leader, [restarted, follower]):
            pool.submit(ask, db, WIDE_TABLE)
            wait_until(lambda: leader.metric("etcd_server_proposals_pending") > 2, "writes to wait")
            with machines.dropping([f"ip saddr {follower.host} ip daddr {leader.host}"]):
                wait_until(lambda: not leader.metric("etcd_server_is_leader"), "the leader to step down")
            restarted.start(wait=False)
            wait_until(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS later") is None, "a commit", 120)


@pytest.mark.root
def test_no_follower_stands_against_a_stalled_leader_without_a_majority(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    leader, (follower, lost) = leader_and_followers(cluster)
    lost.kill()
    with cluster.connect() as db, ThreadPoolExecutor() as pool, losing_large_packets(leader, [follower]):
        pool.submit(db.execute, WIDE_TABLE)
        time.sleep(6.5)
    assert "standing for election" not in follower.log.read_text()


@pytest.mark.root
def test_a_connection_that_is_lost_in_its_handshake_is_dialled_again(start_cluster):
    """The worker's answer to each handshake draws a reset, of which the coordinator hears nothing."""
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x")
    answers = f"ip saddr {cluster.workers[0].host} ip daddr {cluster.coordinators[0].host} tcp flags & psh == psh"
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("SET berth.query_cache = off")
        with machines.dropping([answers], "reject with tcp reset"):
            pool.submit(outcome, db, "SELECT x FROM t")
            time.sleep(1.5)
        mended = time.monotonic()
        wait_until(lambda: outcome(db, "INSERT INTO t VALUES (2) RETURNING x") == [(2,)], "a commit")
        assert time.monotonic() - mended < 15


def rot(path, word):
    """Flips one bit wherever the file has `word`, in place."""
    content = path.read_bytes()
    with path.open("r+b") as file:
        for found in re.finditer(word, content):
            os.pwrite(file.fileno(), bytes([word[0] ^ 1]), found.start())
    return word in content


def test_a_bit_that_rots_in_etcd_does_not_change_the_catalog(start_cluster):
    """etcd has no checksums on the values in its database, and serves whatever its disk now says."""
    cluster = start_cluster(workers=3, flags=["--catalog", "etcd"])
    cluster.sql("CREATE TABLE tides (flood BIGINT)")
    cluster.sql("INSERT INTO tides VALUES (7)")
    for member in cluster.catalogs[:2]:
        wait_until(lambda: rot(member.data_dir / "member/snap/db", b"flood"), "etcd to write its database")
    # Each start asks a member at random first.
    for _ in range(8):
        cluster.coordinators[0].restart()
        assert cluster.sql("SELECT flood FROM tides") == [(7,)]


@pytest.mark.root
def test_a_coordinator_that_starts_without_a_quorum_waits_for_one(start_cluster):
    cluster = start_cluster(workers=3, flags=["--catalog", "etcd"])
    expected, [coordinator] = fill(cluster), cluster.coordinators
    with machines.cut([coordinator], cluster.catalogs):
        coordinator.restart(wait=False)
        wait_until(lambda: "waiting for etcd" in coordinator.log.read_text(), "it to say why it waits")
    coordinator.wait_healthy()
    assert total(cluster) == expected
