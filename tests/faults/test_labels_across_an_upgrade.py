"""What a repeat does while every node runs this build, the upgrade is not finished, and the release may come back."""

import contextlib
import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

import cluster as clusters
import upgrade
from cluster import BERTH, ask, wait_until
from known_bugs import expect, known_bug
from nemesis import RECOVERY_MAX_S, attempt
from releases import V0_2_1, V0_3_0, each_release
from repeats import KINDS, History
from test_feed_limits import load
from test_loads_and_renames import resume_in_u
from test_repeated_loads import Loads


@pytest.fixture
def cluster(tmp_path, release):
    with contextlib.ExitStack() as stack:
        with mock.patch.object(clusters, "BERTH", release):
            cluster = stack.enter_context(clusters.Cluster(tmp_path / "cluster", workers=3, coordinators=2))
        stack.callback(lambda: [node.kill() for node in cluster.nodes])
        yield cluster


def roll(cluster, binary):
    for node in itertools.chain(*upgrade.steps(cluster)):
        upgrade.replace(cluster, node, binary)


def finish(cluster):
    def finishes():
        with cluster.connect() as db:
            return ask(db, "FINISH UPGRADE") is None

    wait_until(lambda: attempt(finishes), "the end of the upgrade", RECOVERY_MAX_S)


def rows(db):
    return [k for (k,) in ask(db, "SELECT k FROM t ORDER BY k")]


@each_release
def test_the_replay_after_a_restore_in_place_and_a_plain_retry(cluster, tmp_path):
    with cluster.connect() as db:
        db.execute("CREATE TABLE t (k INT)")
        load(db, "1", [1]), db.execute("CREATE SNAPSHOT a"), db.execute(f"BACKUP TABLE t TO '{tmp_path}/a'")
        load(db, "2", [2])
    roll(cluster, BERTH)
    with cluster.connect() as db:
        load(db, "3", [3]), db.execute("INSERT INTO t VALUES (9)")
        assert ([load(db, f"{k}", [k]) for k in (2, 3)], rows(db)) == ([None] * 2, [1, 2, 3, 9])
        for restore in "RESTORE TABLE t FROM SNAPSHOT a", f"DROP TABLE t; RESTORE FROM '{tmp_path}/a'":
            db.execute(restore)
            assert ([load(db, f"{k}", [k]) for k in (1, 2, 3, 2, 3)], rows(db)) == ([None] * 5, [1, 2, 3])
            db.execute("INSERT INTO t VALUES (9)")
            assert (load(db, "3", [3]), rows(db)) == (None, [1, 2, 3, 9])
        db.execute(restore)
        db.execute("BEGIN; INSERT INTO t VALUES (2)"), load(db, "4", [4]), db.execute("COMMIT")
        assert (load(db, "2", [2]), rows(db)) == ("42710", [1, 2, 4])


@each_release
def test_random_histories_before_and_across_the_end_of_the_upgrade(cluster, tmp_path, release):
    roll(cluster, BERTH)
    first, count = int(os.environ.get("FIRST_SEED", 0)), int(os.environ.get("HISTORIES", 1))
    for seed, kind in itertools.product(range(first, first + count), KINDS):
        history = History(cluster, tmp_path, kind, seed)
        history.has_records = release == V0_3_0
        assert history.walk(30)
    history = History(cluster, tmp_path, "copy", first + count, lambda it: it.now == 15 and finish(cluster))
    history.has_records = release == V0_3_0
    history.is_list_edited = True
    assert history.walk(30)


@pytest.mark.parametrize("release", [V0_3_0])
def test_a_refill_under_the_release_ends_the_proof_of_a_load(cluster):
    def feed(db):
        with db.cursor().copy("COPY t FROM STDIN (MODE delete, LABEL 'erase')") as stream:
            stream.write_row([1])

    with cluster.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)"), db.execute("CREATE SNAPSHOT a")
        feed(db), db.execute("RESTORE TABLE t AS old FROM SNAPSHOT a"), db.execute("INSERT INTO t TABLE old")
    roll(cluster, BERTH)
    with cluster.connect() as db, pytest.raises(Exception, match="has been restored"):
        feed(db)


@pytest.mark.parametrize("release", [V0_3_0])
def test_the_release_reads_this_builds_checkpoints_of_labels(cluster):
    roll(cluster, BERTH)
    with cluster.connect() as db:
        db.execute("CREATE TABLE u (k INT)"), load(db, "1", [1], "u"), db.execute("ALTER TABLE u RENAME TO t")
        for number in 2, 3:
            load(db, f"{number}", [number]), db.execute(f"CREATE SNAPSHOT s{number}"), load(db, f"undone {number}", [9])
            db.execute(f"RESTORE TABLE t FROM SNAPSHOT s{number}")
        db.execute("CREATE TABLE other (k INT) WITH (buckets = 1)")
        assert not any(load(db, f"filler {n}", [], "other") for n in range(1500))
    roll(cluster, V0_3_0)
    with cluster.connect() as db:
        assert ([load(db, "3", [3]), load(db, "undone 3", [9])], rows(db)) == ([None] * 2, [1, 2, 3, 9])


@pytest.mark.parametrize("release", [V0_2_1])
def test_a_restore_that_is_open_when_the_upgrade_ends_skips_no_load(cluster):
    cluster.sql("CREATE TABLE t (k INT)"), cluster.sql("CREATE SNAPSHOT a")
    roll(cluster, BERTH)
    with cluster.connect() as db, cluster.connect() as restorer:
        restorer.execute("BEGIN; RESTORE TABLE t AS old FROM SNAPSHOT a")
        finish(cluster), load(db, "1", [1])
        assert ask(restorer, "COMMIT") == "40001"


@pytest.mark.parametrize("release", [V0_2_1])
def test_labels_outlast_the_releases_queue_and_the_release_skips_no_undone_load(cluster):
    def feed(number):
        with cluster.connect() as db:
            assert not any(load(db, f"{number} {n}", [], "other") for n in range(1300))

    with cluster.connect() as db:
        db.execute("CREATE TABLE t (k INT); CREATE TABLE u (k INT); CREATE TABLE other (k INT) WITH (buckets = 1)")
        db.execute("CREATE USER relief SUPERUSER PASSWORD 'p'"), db.execute("CREATE SNAPSHOT a")
        load(db, "early", [1], "u")
    roll(cluster, BERTH)
    with cluster.connect() as db, cluster.connect(user="relief", password="p") as relief:
        assert load(relief, "early", [1], "u") == "42710"
        db.execute("RESTORE TABLE t AS old FROM SNAPSHOT a"), load(relief, "undone", [1])
        db.execute("DROP TABLE t; ALTER TABLE old RENAME TO t")
        # Enough for several checkpoints, too.
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(feed, range(8)))
        assert [load(it, "early", [1], "u") for it in (db, relief)] == [None, "42710"]
        assert ask(db, "TABLE u") == [(1,)]
    roll(cluster, V0_2_1)
    with cluster.connect(user="relief", password="p") as relief:
        assert (load(relief, "undone", [1]), rows(relief)) in [(None, [1]), ("42710", [])]


@pytest.mark.parametrize("release", [V0_2_1])
def test_resume_knows_the_parts_of_a_table_that_is_restored_under_another_name(cluster, tmp_path):
    roll(cluster, BERTH)
    with cluster.connect() as db:
        t = Loads(db, tmp_path, "resume")
        t.load(1), t.save("snapshot", "a"), db.execute("RESTORE TABLE t AS u FROM SNAPSHOT public_a")
        assert resume_in_u(t) == ("42710", [1])


@known_bug("the form of label that 0.2.1 reads has no digest of the rows")
@pytest.mark.parametrize("release", [V0_2_1])
def test_a_label_is_not_used_again_for_other_rows_before_the_upgrade_ends(cluster):
    roll(cluster, BERTH)
    with cluster.connect() as db:
        db.execute("CREATE TABLE t (k INT)")
        assert load(db, "day", [1]) is None
        expect(load(db, "day", [2]) == "42710")


@pytest.mark.parametrize("release", [V0_2_1])
def test_a_staged_load_of_the_release_is_refused_for_good_after_a_restore(cluster, tmp_path):
    def job():
        return t.job("CREATE TEMP TABLE stage (n INT)", 1, "INSERT INTO t TABLE stage; DROP TABLE stage", "stage")

    with cluster.connect() as db:
        t = Loads(db, tmp_path, "label")
        t.save("snapshot", "a"), job()
    roll(cluster, BERTH), finish(cluster)
    with cluster.connect() as t.db:
        t.restore("snapshot", "a")
        assert job() == "42710"


@known_bug("a backup leaves out the labels that 0.2.1's queue had no room for")
@pytest.mark.parametrize("release", [V0_2_1])
def test_a_backup_has_all_labels_from_before_the_upgrade_ended(cluster, start_cluster, tmp_path):
    def feed(number):
        with cluster.connect() as db:
            assert not any(load(db, f"{number} {n}", []) for n in range(1260))

    roll(cluster, BERTH)
    with cluster.connect() as db, ThreadPoolExecutor(8) as pool:
        db.execute("CREATE TABLE t (k INT) WITH (buckets = 1)"), load(db, "early", [1])
        list(pool.map(feed, range(8))), finish(cluster), db.execute(f"BACKUP TO '{tmp_path}/a'")
    with start_cluster(workers=1).connect() as db:
        db.execute(f"RESTORE FROM '{tmp_path}/a'"), load(db, "early", [1])
        expect(rows(db) == [1])


@known_bug("beside 0.2.1, a run cannot date the rows of a mended list")
@pytest.mark.parametrize("release", [V0_2_1])
def test_a_mended_list_does_not_vouch_for_a_table_that_is_swapped_in(cluster, tmp_path):
    roll(cluster, BERTH)
    with cluster.connect() as db:
        t = Loads(db, tmp_path, "resume")
        t.load(1), t.save("snapshot", "a"), db.execute("RESTORE TABLE t AS old FROM SNAPSHOT public_a"), t.load(2)
        db.execute("UPDATE done SET loaded_at = NULL")
        assert t.load(2) is None
        db.execute("DROP TABLE t; ALTER TABLE old RENAME TO t")
        expect((t.load(2), t.rows()) in [(None, [1, 2]), ("42710", [1])])
