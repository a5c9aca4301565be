"""A commit is whole or absent, and its answer is true, whatever happens to replicas and to the catalog."""

import concurrent.futures
import contextlib
import hashlib

import psycopg
import pytest

from batches import Batches
from cluster import wait_until
from keepers import first_rows

# Loads flush every few megabytes.
SMALL_BUFFERS = ["--coordinator-set", "load-memory=12MiB"]


def numbers(first, count):
    return "".join(f"{number}\t{number:032x}\n" for number in range(first, first + count))


def segments(cluster):
    return sum(worker.metric("berth_segments") for worker in cluster.workers)


def sqlstate_of(action):
    with pytest.raises(psycopg.Error) as raised:
        action()
    return raised.value.sqlstate


@pytest.mark.parametrize(
    "options, sqlstate, words",
    [
        ("colocate_with = 'g', bucket_by = 'body'", "42P16", "type (BIGINT), not (TEXT)"),
        ("colocate_with = 'g', buckets = 9", "42P16", "8 buckets, not 9"),
        ("colocate_with = 'g', replicas = 2", "42P16", "3 replicas, not 2"),
        ("replicated = true, buckets = 4", "42P16", "leave out buckets"),
        ("buckets = 1000000", "42P16", "from 1 to 65536"),
        ("sort_by = 'nothing'", "42703", "no column"),
    ],
)
def test_a_bad_definition_says_what_is_wrong(db, options, sqlstate, words):
    db.execute("CREATE TABLE IF NOT EXISTS first (id BIGINT) WITH (buckets = 8, colocate_with = 'g')")
    with pytest.raises(psycopg.Error) as raised:
        db.execute(f"CREATE TABLE second (id BIGINT, body TEXT) WITH ({options})")
    assert raised.value.sqlstate == sqlstate and words in str(raised.value)


def test_a_table_that_is_dropped_under_a_transaction_fails_all_of_it(cluster, db):
    db.execute("CREATE TABLE kept (id BIGINT); CREATE TABLE doomed (id BIGINT)")
    with cluster.connect(autocommit=False) as writer:
        writer.execute("INSERT INTO kept VALUES (1); INSERT INTO doomed VALUES (1)")
        db.execute("DROP TABLE doomed; CREATE TABLE doomed (id BIGINT)")
        assert sqlstate_of(writer.commit) == "42P01"
    assert db.execute("SELECT id FROM kept UNION ALL SELECT id FROM doomed").fetchall() == []


def test_a_transaction_drops_no_table_that_took_the_name_meanwhile(cluster, db):
    db.execute("CREATE TABLE renewed (id BIGINT)")
    with pytest.raises(psycopg.errors.SerializationFailure), cluster.connect(autocommit=False) as dropper:
        dropper.execute("DROP TABLE renewed")
        db.execute("DROP TABLE renewed; CREATE TABLE renewed (id BIGINT); INSERT INTO renewed VALUES (1)")
    assert db.execute("SELECT id FROM renewed").fetchall() == [(1,)]


def test_undoing_create_table_as_loses_nobody_elses_commit(cluster, db):
    with cluster.connect(autocommit=False) as maker:
        for table in ["shared", "undone"]:
            maker.execute(f"CREATE TABLE {table} AS SELECT 1 AS id")
        assert sqlstate_of(lambda: db.execute("INSERT INTO shared VALUES (2)")) == "42P01"
        db.execute("CREATE TABLE shared AS SELECT 2 AS id")
        maker.rollback()
    assert sqlstate_of(lambda: db.execute("SELECT id FROM undone")) == "42P01"
    assert db.execute("SELECT id FROM shared").fetchall() == [(2,)]


def test_a_bad_definition_does_not_cost_the_table_that_it_was_to_replace(db):
    db.execute("CREATE TABLE spared (id BIGINT); INSERT INTO spared VALUES (1)")
    replace = "DROP TABLE spared; CREATE TABLE spared (id BIGINT) WITH (sort_by = 'nothing')"
    assert sqlstate_of(lambda: db.execute(replace)) == "42703"
    assert db.execute("SELECT id FROM spared").fetchall() == [(1,)]


def test_all_coordinators_commit_to_the_same_buckets_with_one_replica_down(start_cluster):
    cluster = start_cluster(coordinators=3)
    batches = Batches(cluster)
    with batches.running(writers_each=3):
        batches.wait_for_commits(20)
        cluster.workers[0].pause()
        batches.wait_for_commits(20)
        cluster.workers[0].resume()
        cluster.workers[1].kill()
        batches.wait_for_commits(20)
        cluster.workers[1].start()
        batches.wait_for_commits(20)
    assert batches.errors == []


def test_without_a_majority_nothing_is_committed(start_cluster):
    cluster = start_cluster(workers=3)
    batches = Batches(cluster)
    with cluster.connect() as connection:
        batches.commit(connection)
        for worker in cluster.workers[:2]:
            worker.kill()
        assert sqlstate_of(lambda: batches.commit(connection)) == "58000"
        cluster.workers[0].start()
        batches.commit(connection)
        batches.check(connection)


def test_loads_on_all_coordinators_outlive_a_paused_replica(start_cluster):
    cluster = start_cluster(coordinators=3, flags=SMALL_BUFFERS)
    cluster.sql("CREATE TABLE big (id BIGINT, body TEXT) WITH (buckets = 32)")

    def load(index):
        with cluster.connect(index % 3) as connection, connection.cursor().copy("COPY big FROM STDIN") as copy:
            for part in range(8):
                copy.write(numbers((index * 8 + part) * 50_000, 50_000))
                if (index, part) == (0, 3):
                    cluster.workers[1].pause()

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        list(pool.map(load, range(6)))
    count = 6 * 8 * 50_000
    expected = [(count, count * (count - 1) // 2)]
    assert cluster.sql("SELECT count(*), sum(id) FROM big") == expected
    cluster.workers[1].resume()
    cluster.workers[2].kill()
    assert cluster.sql("SELECT count(*), sum(id) FROM big") == expected


def test_a_load_that_is_small_for_each_worker_travels_with_its_links(start_cluster):
    """A flush would wait for the slowest of all workers, where links need only a quorum of each bucket."""
    cluster = start_cluster(workers=9)
    rows = [(number, hashlib.sha256(b"%d" % number).hexdigest()) for number in range(40_000)]

    def staged_bytes(table, buckets):
        cluster.sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, body TEXT) WITH (buckets = {buckets})")
        with cluster.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("".join(f"{number}\t{body}\n" for number, body in rows))
        assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == rows
        return cluster.coordinators[0].metrics().get('berth_call_bytes_total{call="Stage"}', 0)

    assert staged_bytes("spread", buckets=90) == 0
    assert staged_bytes("together", buckets=1) > 3 << 20


def test_a_load_outlives_a_restart_of_each_holder_in_turn(start_cluster):
    cluster = start_cluster(workers=3, flags=SMALL_BUFFERS)
    cluster.sql("CREATE TABLE big (id BIGINT, body TEXT) WITH (buckets = 32)")
    rows, workers = 400_000, cluster.workers
    with cluster.connect(autocommit=False) as connection:
        for part, absent in enumerate(workers):
            absent.kill()
            witness = workers[part - 1]
            staged = witness.metric("berth_segments")
            with connection.cursor().copy("COPY big FROM STDIN") as copy:
                copy.write(numbers(part * rows, rows))
            wait_until(lambda: witness.metric("berth_segments") > staged, "a flush")
            if absent is not workers[-1]:
                absent.start()
    # The two that voted had each missed a third of it, and each must now have it all.
    workers[0].kill()
    count = len(workers) * rows
    assert cluster.sql("SELECT count(*), sum(id) FROM big") == [(count, count * (count - 1) // 2)]


@pytest.mark.parametrize("ending", ["rollback", "kill", "pause"])
def test_what_a_failed_load_staged_is_collected(start_cluster, ending):
    cluster = start_cluster(coordinators=2, flags=SMALL_BUFFERS)
    cluster.sql("CREATE TABLE big (id BIGINT, body TEXT) WITH (buckets = 32)")
    coordinator = cluster.coordinators[0]
    with contextlib.closing(coordinator.connect(autocommit=False)) as connection:
        with connection.cursor().copy("COPY big FROM STDIN") as copy:
            copy.write(numbers(0, 400_000))
        wait_until(lambda: segments(cluster) > 0, "segments to be staged")
        getattr(connection if ending == "rollback" else coordinator, ending)()
        wait_until(lambda: segments(cluster) == 0, "the staged segments to be collected")
        if ending == "pause":
            coordinator.resume()
            assert sqlstate_of(connection.commit) == "40001"
            assert cluster.sql("INSERT INTO big VALUES (1, 'again')") is None
    assert cluster.sql("SELECT count(*) FROM big", coordinator=1) == [(int(ending == "pause"),)]


def test_any_one_etcd_member_may_be_killed_or_paused(start_cluster):
    cluster = start_cluster(coordinators=3)
    batches = Batches(cluster)
    with batches.running():
        # One of them leads.
        for member in cluster.catalogs:
            member.pause()
            batches.wait_for_commits()
            member.resume()
            batches.wait_for_commits()
        for member in cluster.catalogs:
            member.kill()
            batches.wait_for_commits()
            member.start()
    assert batches.errors == []


def test_without_a_quorum_statements_fail_and_nothing_old_is_read(start_cluster):
    cluster = start_cluster(coordinators=2)
    batches = Batches(cluster)
    with batches.running(), cluster.connect() as connection:
        for member in cluster.catalogs[:2]:
            member.pause()
        assert sqlstate_of(lambda: batches.check(connection)) == "58000"
        assert sqlstate_of(lambda: batches.commit(connection)) == "58000"
        for member in cluster.catalogs[:2]:
            member.resume()
        batches.wait_for_commits()
    assert {sqlstate for sqlstate, _ in batches.errors} <= {"58000", "40003"}


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_an_embedded_catalog_that_went_back_gets_every_commit_again(start_cluster, tmp_path, disk):
    cluster = start_cluster()
    batches, coordinator = Batches(cluster), cluster.coordinators[0]
    coordinator.kill()
    old = coordinator.copy_disk(tmp_path / "old")
    coordinator.start()
    with batches.running():
        # What the workers know of versions must outlive them.
        for worker in cluster.workers:
            worker.restart()
    coordinator.kill()

    coordinator.restore_disk(old) if disk == "old" else coordinator.wipe()
    coordinator.start(wait=False)
    first_rows(cluster, "SELECT count(*) FROM days")
    batches.check_everywhere()


# Each with a count that is 1 only afterwards.
LAST_CHANGES = {
    "INSERT INTO notes VALUES (2)": "SELECT count(*) FROM notes WHERE id = 2",
    "CREATE TABLE more (id BIGINT)": "SELECT count(*) FROM pg_tables WHERE tablename = 'more'",
    "DROP TABLE notes": "SELECT count(*) FROM system.dropped_tables",
}


def lose_the_last_change(cluster, statement, copy, meanwhile=lambda: None):
    """Leaves every node stopped, and the catalog as it was just before `statement` was confirmed."""
    coordinator = cluster.coordinators[0]
    cluster.sql("CREATE TABLE notes (id BIGINT); INSERT INTO notes VALUES (1)")
    with cluster.connect() as connection:
        coordinator.pause()
        coordinator.copy_disk(copy)
        coordinator.resume()
        meanwhile()
        connection.execute(statement)
        for node in cluster.coordinators + cluster.workers:
            node.kill()
    coordinator.restore_disk(copy)


@pytest.mark.parametrize("statement", LAST_CHANGES)
def test_an_embedded_catalog_that_lacks_only_its_last_change_gets_it_back(start_cluster, tmp_path, statement):
    cluster = start_cluster()
    lose_the_last_change(cluster, statement, tmp_path / "old")
    for node in cluster.nodes:
        node.start(wait=False)
    assert first_rows(cluster, LAST_CHANGES[statement]) == [(1,)]


def test_rows_that_were_never_committed_do_not_pass_for_those_of_a_later_commit(start_cluster, tmp_path):
    """The old catalog lacks no confirmed change, only the registration of a writer."""
    cluster = start_cluster(workers=3)
    coordinator, (reached, *missed) = cluster.coordinators[0], cluster.workers
    cluster.sql("CREATE TABLE notes (id BIGINT) WITH (buckets = 1)")
    coordinator.pause()
    old = coordinator.copy_disk(tmp_path / "old")
    coordinator.resume()
    for worker in missed:
        worker.kill()
    (seen,) = reached.data_dir.glob("cluster-*")
    seen_before = seen.read_bytes()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        pool.submit(cluster.sql, "INSERT INTO notes VALUES (1)")
        wait_until(lambda: reached.metric("berth_links"), "the link")
        coordinator.kill()
    reached.kill()
    # In case it has sent a heartbeat just now.
    seen.write_bytes(seen_before)
    coordinator.restore_disk(old)
    for node in cluster.nodes:
        node.start(wait=False)
    for node in cluster.nodes:
        node.wait_healthy()
    missed[0].kill()
    cluster.sql("INSERT INTO notes VALUES (2)")
    missed[1].kill()
    assert cluster.sql("SELECT id FROM notes") == [(2,)]


def test_an_emptied_catalog_denies_no_table_before_a_worker_has_told_it(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE notes (id BIGINT)")
    for node in cluster.nodes:
        node.kill()
    coordinator = cluster.coordinators[0]
    served = coordinator.log.read_text().count("serving")
    coordinator.wipe()
    coordinator.start(wait=False)
    wait_until(lambda: coordinator.log.read_text().count("serving") > served, "the coordinator to listen")
    for statement in [
        "SELECT * FROM notes",
        "EXPLAIN SELECT * FROM notes",
        "EXPLAIN (FORMAT plan) SELECT * FROM notes",
        "INSERT INTO notes VALUES (1)",
        "DROP TABLE IF EXISTS notes",
        "SELECT table_name FROM information_schema.tables",
        "SELECT * FROM system.replicas",
    ]:
        with pytest.raises(psycopg.errors.SystemError, match="no worker has sent a heartbeat"):
            cluster.sql(statement)
    assert coordinator.is_healthy() and cluster.sql("SELECT name FROM system.workers") == []


def test_a_worker_that_was_emptied_with_the_catalog_does_not_make_it_a_new_cluster(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE notes (id BIGINT)")
    coordinator, emptied, whole = cluster.coordinators[0], *cluster.workers[:2]
    for node in cluster.nodes:
        node.kill()
    for node in (coordinator, emptied):
        node.wipe()
        node.start(wait=node is coordinator)
    wait_until(lambda: emptied.is_healthy() or "catalog is empty" in emptied.log.read_text(), "its heartbeat")
    for statement in ["SELECT * FROM notes", "CREATE TABLE IF NOT EXISTS notes (id BIGINT)"]:
        with pytest.raises(psycopg.errors.SystemError, match="catalog is empty"):
            cluster.sql(statement)
    whole.start(wait=False)
    wait_until(lambda: "too few workers" in coordinator.log.read_text(), "the coordinator to say what it waits for")
    with pytest.raises(psycopg.errors.SystemError, match="too few workers"):
        cluster.sql("CREATE TABLE IF NOT EXISTS notes (id BIGINT)")
    cluster.up()
    assert cluster.sql("SELECT count(*) FROM notes") == [(0,)]


def test_an_embedded_catalog_commits_and_restarts_without_its_largest_zone(start_cluster):
    cluster = start_cluster(workers=4)
    cluster.sql("CREATE TABLE notes (id BIGINT)")
    for name in ["w0", "w3"]:
        cluster.node(name).kill()
    cluster.sql("INSERT INTO notes VALUES (1)")
    cluster.coordinators[0].restart()
    assert cluster.sql("SELECT id FROM notes") == [(1,)]


def test_an_embedded_catalog_commits_and_restarts_without_two_workers_of_different_zones(start_cluster):
    cluster = start_cluster(workers=6)
    for name in ["w0", "w1"]:
        cluster.node(name).kill()
    cluster.sql("CREATE TABLE notes (id BIGINT) WITH (replicas = 5)")
    cluster.sql("INSERT INTO notes VALUES (1)")
    cluster.coordinators[0].restart()
    assert cluster.sql("SELECT id FROM notes") == [(1,)]


def test_a_worker_that_missed_the_last_commit_cannot_vouch_for_a_catalog_alone(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    coordinator, absent = cluster.coordinators[0], cluster.workers[0]
    lose_the_last_change(cluster, "INSERT INTO notes VALUES (2)", tmp_path / "old", meanwhile=absent.kill)
    served = coordinator.log.read_text().count("serving")
    for node in (coordinator, absent):
        node.start(wait=False)
    wait_until(lambda: coordinator.log.read_text().count("serving") > served, "the coordinator to listen")
    with pytest.raises(psycopg.Error, match="too few workers have confirmed"):
        cluster.sql("SELECT * FROM notes")
