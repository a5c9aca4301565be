"""A purge also takes a row's values out of the catalog's statistics, and so out of later backups."""

import json
import re
import struct
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet as pq
import pytest

from cluster import ask, wait_until
from keepers import cut_power, first_rows, keepers_of, paused, start
from test_keys import SECRET, copy, files_with, keep_secret
from test_named_snapshots import notices_of
from test_snapshots import as_of, take_automatic

GREATEST = 4915199999876


@pytest.mark.parametrize("others", ["", ", (5)", f", ({GREATEST - 1})"])
def test_a_backup_lacks_the_greatest_value_once_that_is_erased(db, tmp_path, others):
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (phone BIGINT); INSERT INTO t VALUES ({GREATEST}) {others}")
    db.execute(f"DELETE FROM t WHERE phone = {GREATEST}")
    db.execute("VACUUM t")
    db.execute(f"BACKUP TABLE t TO '{tmp_path}'")
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert files and not [path for path in files if str(GREATEST).encode() in path.read_bytes()]


def test_a_backup_lacks_a_dropped_column_after_a_purge(db, tmp_path):
    db.execute(f"CREATE TABLE narrowed AS SELECT 1 AS id, '{SECRET}' AS secret")
    db.execute("ALTER TABLE narrowed DROP secret")
    db.execute("VACUUM narrowed")
    db.execute(f"BACKUP TABLE narrowed TO '{tmp_path}'")
    assert not [path for path in tmp_path.rglob("*") if path.is_file() and SECRET.encode() in path.read_bytes()]


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_a_dropped_column_leaves_the_disks_once_no_snapshot_has_it(start_cluster, has_snapshot):
    cluster = start_cluster(workers=3)
    keep_secret(cluster)
    with cluster.connect() as db:
        names = [take_automatic(db)] if has_snapshot else []
        db.execute("ALTER TABLE t DROP secret")
        told = [f'snapshot "{name}" keeps a dropped column on the disks, until it is dropped' for name in names]
        unnamed = 'table "t" keeps a dropped column on the disks, until a VACUUM names it'
        assert notices_of(db, "VACUUM") == [unnamed, *told]
        assert notices_of(db, "VACUUM t") == told
        for name in names:
            assert as_of(db, name, "TABLE t") == [(1, SECRET)]
            db.execute(f"DROP SNAPSHOT {name}")
        wait_until(lambda: not files_with(cluster, SECRET), "the value to be gone")
        assert ask(db, "TABLE t") == [(1,)]


def test_a_table_is_copied_once_for_a_dropped_column_and_keeps_its_feed_grants_and_views(cluster, db):
    db.execute("CREATE TABLE fed (id INT PRIMARY KEY, old INT, n INT) WITH (buckets = 4)")
    db.execute("INSERT INTO fed SELECT id, id, 1 FROM generate_series(1, 50000) id")
    db.execute("CREATE ROLE clerk; GRANT SELECT ON fed TO clerk; CREATE VIEW total AS SELECT sum(n) FROM fed")
    db.execute("ALTER TABLE fed ADD added INT DEFAULT 3")
    db.execute("ALTER TABLE fed DROP old, DROP added")
    with ThreadPoolExecutor() as pool:
        vacuum, fed = pool.submit(cluster.sql, "VACUUM fed"), 0
        while not vacuum.done():
            fed += 1
            copy(db, "fed", "MODE upsert", [(-fed, 1)])
        vacuum.result()
    assert ask(db, "TABLE total") == [(50000 + fed,)]
    assert ask(db, "SELECT has_table_privilege('clerk', 'fed', 'SELECT')") == [(True,)]
    with db.transaction():
        db.execute("UPDATE fed SET n = n + 1 WHERE id = 1")
        cluster.sql("VACUUM fed")


def ranges_in_backup(db, table, place):
    db.execute(f"BACKUP TABLE {table} TO '{place}'")
    [manifest] = place.rglob("manifest.json")
    [saved] = json.loads(manifest.read_text())["tables"]
    return [summary["range"] for summary in saved["summaries"]]


def test_a_purge_leaves_the_ranges_of_the_live_rows(db, tmp_path):
    columns = "n, n::float8 / 2 AS f, n::numeric(9,2) AS d, DATE '1970-01-01' + n AS day, nullif(n, n) AS nothing"
    db.execute(f"CREATE TABLE small WITH (buckets = 3) AS SELECT {columns} FROM generate_series(1, 90000) n")
    db.execute("VACUUM small")
    db.execute("INSERT INTO small (n, f) VALUES (5, 'NaN'), (5, '-inf'); COMMIT; ALTER TABLE small ADD a INT DEFAULT 7")
    db.execute("DELETE FROM small WHERE n IN (1, 90000)")
    db.execute("VACUUM small")
    left = [2, 89999]
    assert ranges_in_backup(db, "small", tmp_path / "some") == [left, [1, 44999.5], left, left, None, [7, 7]]
    db.execute("DELETE FROM small")
    db.execute("VACUUM small")
    assert ranges_in_backup(db, "small", tmp_path / "none") == [None] * 6


def test_the_catalogs_file_loses_the_values_of_a_purged_row(start_cluster):
    cluster = start_cluster(workers=3)
    [coordinator] = cluster.coordinators
    [file] = coordinator.data_dir.rglob("catalog.redb")
    salary = 98765.4321
    has_it = lambda: struct.pack(">d", salary) in file.read_bytes()
    cluster.sql("CREATE TABLE t (salary FLOAT8); INSERT INTO t VALUES (0), (1e9)")
    cluster.sql(f"INSERT INTO t VALUES ({salary})")
    assert has_it()
    cluster.sql(f"DELETE FROM t WHERE salary = {salary}")
    cluster.sql("VACUUM t")
    wait_until(lambda: not has_it(), "the log to be trimmed", 120)
    cluster.sql("INSERT INTO t VALUES (1)")
    coordinator.kill()
    coordinator.start()
    assert cluster.sql("TABLE t ORDER BY 1") == [(0,), (1,), (1e9,)]


def kept_by(worker):
    """The first bytes of each encrypted entry and checkpoint in its files."""
    files = [file.read_bytes() for file in worker.data_dir.glob("kept-log-*")]
    return {start for file in files for start in re.findall(rb"(?s)\xa6sealed[\xc4-\xc6].{32}", file)}


def test_the_keepers_files_lose_the_log_from_before_a_purge(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE t AS SELECT 98765.4321::float8 AS salary")
    cluster.sql("DELETE FROM t")
    before = [(worker, kept_by(worker)) for worker in cluster.workers]
    assert all(kept for _, kept in before)
    cluster.sql("VACUUM t")
    wait_until(lambda: not any(kept & kept_by(worker) for worker, kept in before), "the log to be gone", 120)
    cluster.sql("INSERT INTO t VALUES (1)")
    cut_power(cluster.nodes)
    cluster.coordinators[0].wipe()
    start(cluster.nodes)
    assert first_rows(cluster, "TABLE t") == [(1,)]


def test_a_backup_right_after_a_vacuum_takes_no_purged_row_from_the_one_before(cluster, db, tmp_path):
    rows = f"SELECT id, CASE id WHEN 7 THEN '{SECRET}' ELSE md5(id::text) END FROM generate_series(1, 50000) id"
    db.execute(f"CREATE TABLE people (id INT PRIMARY KEY, name TEXT) WITH (buckets = 1); INSERT INTO people {rows}")
    cluster.vacuum("people")
    has_it = lambda: any(SECRET in pq.read_table(it).column(1).to_pylist() for it in tmp_path.rglob("*.parquet"))
    db.execute("DELETE FROM people WHERE id = 7")
    db.execute(f"BACKUP TABLE people TO '{tmp_path}'")
    assert has_it()
    for statement in "VACUUM people", f"BACKUP TABLE people TO '{tmp_path}'", f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 1":
        db.execute(statement)
    assert not has_it()


@pytest.mark.parametrize("has_view", [False, True])
@pytest.mark.parametrize("then", ["SELECT 1", "TRUNCATE filled", "ALTER TABLE filled SET (buckets = 5)"])
def test_a_backup_lacks_a_dropped_columns_default(db, tmp_path, has_view, then):
    db.execute("DROP TABLE IF EXISTS filled CASCADE; CREATE TABLE filled AS SELECT 1 AS id")
    db.execute("ALTER TABLE filled ADD s TEXT DEFAULT 'hush-hush'")
    if has_view:
        db.execute("CREATE MATERIALIZED VIEW counts AS SELECT id, count(*) FROM filled GROUP BY id")
    for statement in "ALTER TABLE filled DROP s", then, "VACUUM filled", f"BACKUP TO '{tmp_path}'":
        assert notices_of(db, statement) == []
    [manifest] = tmp_path.rglob("manifest.json")
    assert "hush-hush" not in manifest.read_text()
    db.execute("DELETE FROM filled; INSERT INTO filled VALUES (2)")
    assert ask(db, "TABLE counts" if has_view else "SELECT id, 1 FROM filled") == [(2, 1)]


def test_a_backup_lacks_a_small_greatest_value_once_that_is_erased(db, tmp_path):
    db.execute("CREATE TABLE two AS SELECT unnest(ARRAY[1, 487]) AS n")
    db.execute("DELETE FROM two WHERE n = 487")
    db.execute("VACUUM two")
    db.execute(f"BACKUP TABLE two TO '{tmp_path}'")
    assert not [path for path in tmp_path.rglob("*") if path.is_file() and b"487.0" in path.read_bytes()]


def test_a_former_keeper_loses_the_log_from_before_a_purge(start_cluster):
    cluster = start_cluster(workers=6)
    wait_until(lambda: len(keepers_of(cluster)) == 5, "five keepers")
    cluster.sql("CREATE TABLE t AS SELECT 98765.4321::float8 AS salary")
    former = keepers_of(cluster)[0]
    with paused([former]):
        wait_until(lambda: former not in (now := keepers_of(cluster)) and len(now) == 5, "another keeper")
    present = keepers_of(cluster)[0]
    formers, presents = kept_by(former), kept_by(present)
    assert formers and presents
    cluster.sql("DELETE FROM t")
    cluster.sql("VACUUM t")
    wait_until(lambda: not presents & kept_by(present), "a keeper's log to be gone", 120)
    wait_until(lambda: not formers & kept_by(former), "a former keeper's log to be gone", 120)
    # It can have a seat again.
    present.kill(), former.restart()
    wait_until(lambda: former in keepers_of(cluster), "its seat")
    cluster.sql("INSERT INTO t VALUES (1)")
