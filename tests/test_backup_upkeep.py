"""Backups are listed, limited to some tables and pruned, and verify the files that they share."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask, berth, wait_until
from test_backup import place  # noqa: F401

DIGEST = "SELECT count(*), sum(n), count(*) FILTER (WHERE pad = md5(n::text)) FROM {}"


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        db.execute("DROP TABLE IF EXISTS a, b, again PURGE; CREATE TABLE b AS SELECT 1 AS n")
        db.execute("CREATE TABLE a (n BIGINT, pad TEXT) WITH (buckets = 2)")
        refill(db, 0)
        yield db


def refill(db, first):
    db.execute(f"DELETE FROM a; INSERT INTO a SELECT n, md5(n::text) FROM generate_series({first}, 60000) AS s(n)")
    db.execute("VACUUM a")


def restores(db, folder, backup=""):
    """Whether table `a` comes back as it is."""
    db.execute("DROP TABLE IF EXISTS again PURGE")
    outcome = ask(db, f"RESTORE TABLE a AS again FROM '{folder}' {backup and f'BACKUP {backup!r}'}")
    return outcome != "XX001" and ask(db, DIGEST.format("again")) == ask(db, DIGEST.format("a"))


def data_files(folder):
    return {path for path in folder.glob("tables/*/*/*") if path.is_file()}


def largest(folder):
    return max(data_files(folder), key=lambda path: path.stat().st_size)


def test_pruning_leaves_the_newest_backups_and_exactly_their_files(cluster, db, place):  # noqa: F811
    address, folder = place
    command = lambda verb, *flags: berth(verb, "--url", cluster.url, *flags).stdout
    for first in range(1, 4):
        refill(db, first)
        command("backup", "--to", address)
    command("backup", "--to", address, "--table", "b")
    (largest(folder).parent / "README.json").write_text("not ours")
    assert command("backups", "--from", address).count("finished") == 4
    assert "Removed 2 backups and kept 2" in command("prune", "--from", address, "--keep", 1)
    assert command("backups", "--from", address).count("finished") == 2

    needed = set()
    for manifest in folder.glob("backups/*/manifest.json"):
        for table in json.loads(manifest.read_text())["tables"]:
            for bucket, name in table["listings"]:
                listing = json.loads((path := folder / table["folder"] / str(bucket) / name).read_text())
                needed |= {path, *(path.with_name(it["name"]) for it in [*listing["files"], listing["deletes"]] if it)}
    assert [path.name for path in data_files(folder) ^ needed] == ["README.json"]
    command("restore", "--from", address, "--table", "a", "--as", "again")
    assert ask(db, DIGEST.format("again")) == ask(db, DIGEST.format("a"))


def test_a_backup_of_some_tables_never_passes_for_one_of_everything(db, start_cluster, tmp_path):
    folder = tmp_path / "backups"
    [(whole, *_)] = ask(db, f"BACKUP TO '{folder}'")
    db.execute("INSERT INTO b VALUES (2)")
    [(part, *counts)] = ask(db, f"BACKUP TABLE b, public.b TO '{folder}'")
    assert counts[:2] == [1, 2] and ask(db, f"BACKUP TABLE nothing TO '{folder}'") == "42P01"
    assert [(row[0], row[-1]) for row in ask(db, f"SHOW BACKUPS FROM '{folder}'")] == [(whole, None), (part, "b")]
    target = start_cluster(workers=1)
    for what, chosen in ("", whole), ("TABLE a AS a2", whole), ("TABLE b AS b2", part):
        assert target.sql(f"RESTORE {what} FROM '{folder}'")[0][0] == chosen


def test_a_verified_file_is_trusted_only_if_asked_for_and_for_a_month(cluster, db, tmp_path):
    def rot():
        path = largest(tmp_path)
        before = path.stat()
        with path.open("r+b") as file:
            file.write(b"rot")
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    copied = lambda words="": ask(db, f"BACKUP TABLE a TO '{tmp_path}' {words}")[0][-1]
    cluster.vacuum("a")  # So that every replica gives the same files.
    assert copied()
    rot()
    assert not copied("NO VERIFY") and not restores(db, tmp_path)
    assert copied("VERIFY") and restores(db, tmp_path)
    rot()
    assert copied() and restores(db, tmp_path)
    for flags in [], ["--verify"]:
        rot()
        for each, is_mended in (["--no-verify"], False), (flags, True):
            berth("backup", "--url", cluster.url, "--to", tmp_path, "--table", "a", *each)
            assert restores(db, tmp_path) == is_mended
    rot()
    for path in tmp_path.glob("notes/*/*/verified"):
        notes = json.loads(path.read_text())
        path.write_text(json.dumps({name: it | {"unix_s": it["unix_s"] - 30 * 86400} for name, it in notes.items()}))
    assert copied("NO VERIFY") and restores(db, tmp_path)


def test_nothing_is_pruned_for_the_sake_of_a_backup_that_is_not_whole(db, tmp_path):
    [(old, *_)] = ask(db, f"BACKUP TO '{tmp_path}'")
    earlier = data_files(tmp_path)
    db.execute("INSERT INTO b VALUES (2)")
    [(new, *_)] = ask(db, f"BACKUP TO '{tmp_path}'")
    next(path for path in data_files(tmp_path) - earlier if path.suffix == ".parquet").unlink()
    assert ask(db, f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 1") == "XX001"
    assert ask(db, f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 0") == "22023"
    assert ask(db, f"PRUNE BACKUP '../tables' FROM '{tmp_path}'") == "42704"
    assert ask(db, f"PRUNE BACKUP '{new}' FROM '{tmp_path}'")[0][:2] == (1, 1)
    assert data_files(tmp_path) == earlier and restores(db, tmp_path, old)


def test_a_prune_spares_a_backup_under_way_and_clears_an_interrupted_one(start_cluster, tmp_path):
    cluster, other, folder = start_cluster(workers=3), start_cluster(workers=1), tmp_path / "backups"
    cluster.sql("CREATE TABLE a (n BIGINT, pad TEXT) WITH (buckets = 6, replicas = 1)")
    back_up, prune = f"BACKUP TO '{folder}'", f"PRUNE BACKUPS FROM '{folder}' KEEP 1"
    with cluster.connect() as db, other.connect() as pruner, ThreadPoolExecutor() as pool:
        for is_silent in False, True:
            refill(db, int(is_silent))
            before = data_files(folder)
            cluster.workers[0].pause()
            backup = pool.submit(ask, db, back_up)
            wait_until(lambda before=before: data_files(folder) > before, "the backup to be under way")
            if is_silent:
                cluster.coordinators[0].pause()
                for path in folder.glob("backups/*/*"):
                    os.utime(path, (time.time() - 100,) * 2)
                assert ask(pruner, prune)[0][:2] == (1, 1)
                cluster.coordinators[0].resume()
            else:
                assert ask(pruner, prune) == "53000"
            cluster.workers[0].resume()
            assert isinstance(backup.result(), list) != is_silent
            assert [row[1] for row in ask(pruner, f"SHOW BACKUPS FROM '{folder}'")].count("finished") == 1
        wait_until(lambda: isinstance(ask(db, "SELECT count(*) FROM a"), list), "the worker to be back")
        assert isinstance(ask(db, back_up), list) and restores(db, folder)


def test_no_backup_goes_for_the_sake_of_one_that_may_yet_give_up(db, tmp_path):
    """A paused backup has written `finished`, and has yet to see that an earlier prune gave it up."""
    db.execute(f"BACKUP TO '{tmp_path}'")
    [(late, *_)] = ask(db, f"BACKUP TO '{tmp_path}'")
    (tmp_path / "backups" / late / "abandoned").touch()
    assert ask(db, f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 1")[0][:2] == (0, 2)
    (tmp_path / "backups" / late / "finished").unlink()
    assert restores(db, tmp_path)


def test_a_backup_does_without_the_files_that_a_paused_prune_will_delete(db, tmp_path):
    db.execute(f"BACKUP TABLE a TO '{tmp_path}'")
    doomed = data_files(tmp_path)
    for notes in tmp_path.glob("notes/*/*"):
        (notes / "doomed-1").write_text(json.dumps([path.name for path in doomed]))
    db.execute(f"BACKUP TABLE a TO '{tmp_path}'")
    for path in doomed:
        path.unlink()
    assert restores(db, tmp_path)


def test_a_prune_removes_what_a_killed_worker_left_half_written(db, tmp_path):
    db.execute(f"BACKUP TABLE a TO '{tmp_path}'")
    whole, file = data_files(tmp_path), largest(tmp_path)
    file.with_name(f"{file.name}#1").write_bytes(file.read_bytes()[:1000])
    db.execute(f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 1")
    assert data_files(tmp_path) == whole and restores(db, tmp_path)
