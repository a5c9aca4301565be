"""A prune and a restore know which backup is the newest, and a prune takes nothing unknown for absent."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ROOT, ask, wait_until
from keepers import answer, cut_power, snapshot, start


def listed(db, folder):
    return [name for name, *_ in ask(db, f"SHOW BACKUPS FROM '{folder}'")]


def test_the_backups_of_a_cluster_that_was_put_back_are_the_newest(start_cluster, tmp_path):
    cluster, folder = start_cluster(workers=1), tmp_path / "backups"
    back_up = lambda: cluster.sql(f"BACKUP TO '{folder}'")[0][0]
    cluster.sql("CREATE TABLE t AS SELECT 0 AS n")
    put_back = snapshot(cluster.nodes, tmp_path / "copy")
    for _ in range(60):
        cluster.sql("INSERT INTO t VALUES (1)")
    back_up()
    given_up = back_up()
    cut_power(cluster.nodes), put_back(), start(cluster.nodes)
    wait_until(lambda: answer(cluster, "UPDATE t SET n = 2") is None, "a commit")
    newest = back_up()
    with cluster.connect() as db:
        db.execute(f"PRUNE BACKUPS FROM '{folder}' KEEP 2")
        assert listed(db, folder) == [given_up, newest]
        db.execute(f"RESTORE TABLE t AS again FROM '{folder}'")
        assert ask(db, "TABLE again") == [(2,)]
    read = [sys.executable, ROOT / "scripts/read-backup", folder, "SELECT 'sum ' || sum(n) FROM t"]
    assert "sum 2" in subprocess.run(read, check=True, capture_output=True, text=True).stdout


def test_a_backup_with_a_later_time_than_those_that_stay_is_not_pruned(db, tmp_path):
    [(lower, *_)] = ask(db, f"BACKUP TO '{tmp_path}'")
    db.execute("CREATE SCHEMA a_later_version")
    [(higher, *_)] = ask(db, f"BACKUP TO '{tmp_path}'")
    later = (tmp_path / "backups" / lower).rename(tmp_path / "backups" / f"2999{lower[4:]}").name
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 1")
    assert listed(db, tmp_path) == [later, higher]
    assert [later in notice for notice in notices] == [True]


def test_a_backup_whose_folder_is_still_empty_is_under_way(db, tmp_path):
    db.execute(f"BACKUP TO '{tmp_path}'")
    (begun := tmp_path / "backups/29990101T000000.000Z-v999999").mkdir()
    with ThreadPoolExecutor() as pool:
        prune = pool.submit(ask, db, f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 1")
        wait_until((tmp_path / "notes/clock").exists, "the prune to look at it")
        time.sleep(1)
        while not prune.done():
            (begun / "alive").touch()
            time.sleep(0.2)
    assert prune.result() == "53000" and os.listdir(begun) == ["alive"]


def test_a_damaged_list_of_what_a_prune_will_delete_is_not_taken_for_empty(db, tmp_path):
    db.execute("CREATE TABLE noted WITH (buckets = 1) AS SELECT 1 AS n")
    db.execute(f"BACKUP TABLE noted TO '{tmp_path}'")
    (next(tmp_path.glob("notes/*/*")) / "doomed-1").write_text('["12')
    assert ask(db, f"BACKUP TABLE noted TO '{tmp_path}'") == "XX001"


def test_backups_that_begin_together_have_names_of_their_own(cluster, db, tmp_path):
    db.execute("CREATE TABLE unfilled (n INT) WITH (buckets = 1)")
    together = threading.Barrier(8)

    def back_up(_):
        with cluster.connect() as own:
            return [(together.wait(), ask(own, f"BACKUP TABLE unfilled TO '{tmp_path}'"))[1][0][0] for _ in range(20)]

    with ThreadPoolExecutor(8) as pool:
        confirmed = [name for names in pool.map(back_up, range(8)) for name in names]
    assert sorted(listed(db, tmp_path)) == sorted(confirmed)


@pytest.mark.root
def test_a_backup_that_cannot_be_looked_at_is_not_taken_for_absent(cluster, db, tmp_path):
    db.execute("CREATE TABLE hidden WITH (buckets = 1) AS SELECT 1 AS n")
    db.execute(f"BACKUP TABLE hidden TO '{tmp_path}'")
    db.execute("INSERT INTO hidden VALUES (2)")
    newest = tmp_path / "backups" / ask(db, f"BACKUP TABLE hidden TO '{tmp_path}'")[0][0]
    restore = f"RESTORE TABLE hidden AS found FROM '{tmp_path}'"
    fail_stats = ["strace", "-f", "-o", os.devnull, "-P", newest, "-e", "inject=%%stat:error=EIO"]
    with subprocess.Popen([*fail_stats, "-p", str(cluster.coordinators[0].pid)], stderr=subprocess.PIPE) as strace:
        try:
            assert b"attached" in strace.stderr.readline()
            assert [ask(db, restore), ask(db, f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 7")] == ["58000"] * 2
        finally:
            strace.terminate()
    db.execute(restore)
    assert ask(db, "SELECT sum(n) FROM found") == [(3,)]


def test_a_file_that_a_crash_left_half_written_goes_with_its_backup(db, tmp_path):
    [(older, *_)], [(newer, *_)] = (ask(db, f"BACKUP TO '{tmp_path}'") for _ in range(2))
    (tmp_path / "backups" / older / "alive#1").touch()
    for _ in range(2):
        db.execute(f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 1")
    assert listed(db, tmp_path) == [newer]
