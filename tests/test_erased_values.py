"""A purge also takes a row's values out of the catalog's statistics, and so out of later backups."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet as pq
import pytest

from cluster import ask, wait_until
from known_bugs import expect, known_bug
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
    db.execute("ALTER TABLE fed DROP old")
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


@known_bug("the catalog's range of a column is only rounded, which leaves a small number as it is")
def test_a_backup_lacks_a_small_greatest_value_once_that_is_erased(db, tmp_path):
    db.execute("CREATE TABLE small AS SELECT unnest(ARRAY[1, 487]) AS n")
    db.execute("DELETE FROM small WHERE n = 487")
    db.execute("VACUUM small")
    db.execute(f"BACKUP TABLE small TO '{tmp_path}'")
    expect(not [path for path in tmp_path.rglob("*") if path.is_file() and b"487.0" in path.read_bytes()])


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


@known_bug("the catalog keeps the default that a dropped column was added with")
def test_a_backup_lacks_a_dropped_columns_default(db, tmp_path):
    db.execute(f"CREATE TABLE filled AS SELECT 1 AS id; COMMIT; ALTER TABLE filled ADD s TEXT DEFAULT '{SECRET}'")
    for statement in "ALTER TABLE filled DROP s", "VACUUM filled", f"BACKUP TABLE filled TO '{tmp_path}'":
        db.execute(statement)
    expect(not any(SECRET in path.read_text() for path in tmp_path.rglob("manifest.json")))
