"""Whatever a cluster let be made comes back from its backup, and behaves as it did."""

import json
import re
import runpy
import shutil
import tarfile

import duckdb
import psycopg
import pytest

from cluster import ROOT, ask, wait_until

FIRST_FORMAT = ROOT / "tests/compat/backups/fcc8f3c.tar.xz"
read_backup = runpy.run_path(str(ROOT / "scripts/read-backup"))["connect"]


def copy(db, table, options, *rows):
    with db.cursor() as cursor:
        with cursor.copy(f"COPY {table} FROM STDIN (FORMAT csv, {options})") as stream:
            stream.write("".join(row + "\n" for row in rows))
        return cursor.rowcount


def back_up(db, to):
    return db.execute(f"BACKUP TO '{to}'").fetchone()[0]


def notices_of(db, statement):
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(statement)
    return " ".join(notices)


def test_a_restored_table_keeps_late_upserts_out(cluster, db, tmp_path):
    db.execute("CREATE TABLE fed (at INT, body TEXT, id TEXT PRIMARY KEY) WITH (version_by = 'at', buckets = 2)")
    db.execute("CREATE TABLE emptied (id INT PRIMARY KEY, at INT) WITH (version_by = 'at')")
    copy(db, "fed", "MODE delete", *(f"a rather long key {n},7" for n in range(30_000)), "sealed,7", "inserted,7")
    db.execute("VACUUM fed")
    copy(db, "fed", "MODE delete", "tail,7")
    copy(db, "emptied", "MODE delete", "1,7")
    db.execute("INSERT INTO fed VALUES (2, 'by SQL', 'inserted'); ALTER TABLE fed ADD more INT")
    # The second is a backup of what was restored.
    for place in (tmp_path / "first", tmp_path / "second"):
        back_up(db, place)
        assert read_backup(place).sql("SELECT id FROM fed").fetchall() == [("inserted",)]
        db.execute(f"DROP TABLE fed, emptied; RESTORE TABLE fed FROM '{place}'; RESTORE TABLE emptied FROM '{place}'")
        copy(db, "fed", "MODE upsert", *(f"6,late,{id}," for id in ("sealed", "tail", "a rather long key 5")))
        copy(db, "emptied", "MODE upsert", "1,6")
        assert ask(db, "SELECT id, body FROM fed") == [("inserted", "by SQL")]
        assert ask(db, "SELECT * FROM emptied") == []
        db.execute("VACUUM fed")
    copy(db, "fed", "MODE upsert", "7,back,tail,")
    assert ask(db, "SELECT body FROM fed WHERE id = 'tail'") == [("back",)]
    db.execute("DROP TABLE fed, emptied")


def test_a_restored_cluster_knows_each_roles_labels_and_views_in_a_circle(start_cluster, tmp_path):
    source, target = start_cluster(workers=1), start_cluster(workers=1)
    source.sql(
        """CREATE USER etl PASSWORD 'p'; CREATE TABLE t (n INT); GRANT INSERT ON t TO etl;
           CREATE VIEW a AS SELECT 1 AS x; CREATE VIEW b AS SELECT * FROM a; CREATE VIEW c AS SELECT 1 AS x;
           CREATE OR REPLACE VIEW a AS SELECT * FROM b; CREATE OR REPLACE VIEW c AS SELECT * FROM c"""
    )
    # So that etl has another id there.
    target.sql("CREATE ROLE earlier")

    def load(cluster, *labels, row="1"):
        with cluster.connect() as admin, cluster.connect(user="etl", password="p") as etl:
            return [copy(db, "t", f"LABEL '{label}'", row) for db, label in zip((admin, etl), labels, strict=True)]

    assert load(source, "monday", "tuesday") == [1, 1]
    source.sql(f"BACKUP TO '{tmp_path}/b'")
    target.sql(f"RESTORE FROM '{tmp_path}/b'")
    target.coordinators[0].restart()
    assert load(target, "monday", "tuesday") == [0, 0]
    with pytest.raises(psycopg.errors.DuplicateObject, match="another role"):
        load(target, "tuesday", "monday")
    assert load(target, "tuesday", "monday", row="2") == [1, 1]
    target.sql("CREATE OR REPLACE VIEW a AS SELECT 5 AS x")
    assert target.sql("SELECT * FROM b") == [(5,)]


@pytest.mark.parametrize(
    "columns, outcome",
    [
        ("id INT, name TEXT, mobile TEXT, more INT", [(1, "Ann")]),
        ("id INT, mobile TEXT, name TEXT", "2BP01"),
        ("id INT, name JSON, mobile TEXT", "2BP01"),
        ("id INT, called TEXT, phone TEXT", "2BP01"),
        (None, [(1, "Ann")]),
    ],
)
def test_a_view_that_is_restored_by_itself_reads_no_other_columns(db, tmp_path, columns, outcome):
    db.execute("CREATE TABLE staff (id INT, name TEXT, phone TEXT); CREATE VIEW names AS SELECT id, name FROM staff")
    try:
        back_up(db, tmp_path)
        if columns:
            db.execute("DROP TABLE staff CASCADE")
            db.execute(f"CREATE TABLE staff ({columns})")
        else:
            db.execute("DROP VIEW names; ALTER TABLE staff RENAME name TO called")
        refusal = ask(db, f"RESTORE TABLE names FROM '{tmp_path}'")
        if isinstance(refusal, str):
            assert refusal == outcome
        else:
            db.execute("""INSERT INTO staff VALUES (1, '"Ann"', '555')""")
            assert ask(db, """SELECT id, trim('"' FROM name::TEXT) FROM names""") == outcome
    finally:
        db.execute("DROP TABLE staff CASCADE")


def test_a_view_is_restored_by_itself_after_its_column_was_renamed(db, tmp_path):
    db.execute("CREATE TABLE crew (name TEXT); CREATE VIEW roll AS SELECT name FROM crew")
    back_up(db, tmp_path)
    db.execute("DROP VIEW roll; ALTER TABLE crew RENAME name TO called")
    outcome = ask(db, f"RESTORE TABLE roll FROM '{tmp_path}'")
    db.execute("DROP TABLE crew CASCADE")
    assert not isinstance(outcome, str), outcome


def test_a_restored_view_reads_no_other_column_of_a_view_with_a_list_of_names(db, tmp_path):
    db.execute("""CREATE TABLE lines (n INT, m INT); CREATE VIEW named (price, tax) AS SELECT n, m FROM lines;
                  CREATE VIEW prices AS SELECT price FROM named""")
    back_up(db, tmp_path)
    db.execute(f"DROP VIEW prices; RESTORE TABLE prices FROM '{tmp_path}'")
    db.execute("DROP VIEW named CASCADE; CREATE VIEW named (tax, price) AS SELECT m, n FROM lines")
    assert ask(db, f"RESTORE TABLE prices FROM '{tmp_path}'") == "2BP01"
    db.execute("DROP TABLE lines CASCADE")


def test_a_view_reads_no_other_columns_on_a_cluster_that_was_put_back(start_cluster, tmp_path):
    """There the table that is made next gets the id of the one in the backup."""
    cluster = start_cluster(workers=1)
    cluster.down()
    copies = [node.copy_disk(tmp_path / node.name) for node in cluster.nodes]
    with cluster.up().connect() as db:
        db.execute("CREATE TABLE staff (id INT, name TEXT, phone TEXT)")
        db.execute("CREATE VIEW names AS SELECT id, name FROM staff")
        back_up(db, tmp_path / "backup")
    cluster.down()
    for node, disk in zip(cluster.nodes, copies):
        node.restore_disk(disk)
    with cluster.up().connect() as db:
        db.execute("CREATE TABLE staff (id INT, phone TEXT, name TEXT)")
        assert ask(db, f"RESTORE TABLE names FROM '{tmp_path}/backup'") == "2BP01"


def test_a_materialized_view_never_stands_on_a_plain_one(cluster, db, tmp_path):
    make = "CREATE MATERIALIZED VIEW totals AS SELECT port, sum(n) FROM sales GROUP BY 1"
    replace = "DROP TABLE sales; CREATE VIEW sales AS SELECT 1::INT AS port, 5::INT AS n"
    db.execute("CREATE TABLE sales (port INT, n INT); INSERT INTO sales VALUES (1, 5)")
    with cluster.connect() as other:
        other.execute(f"BEGIN; {replace}")
        db.execute(make)
        assert ask(other, "COMMIT") == "2BP01"
    back_up(db, tmp_path)
    db.execute(f"DROP MATERIALIZED VIEW totals; {replace}")
    assert ask(db, f"RESTORE TABLE totals FROM '{tmp_path}'") == "2BP01"
    db.execute("DROP VIEW sales")


def test_a_view_that_is_replaced_is_checked_as_a_new_one_is(db):
    db.execute("CREATE VIEW twice AS SELECT 1 AS x")
    assert ask(db, "CREATE OR REPLACE VIEW twice (x, x) AS SELECT 1 AS x, 2 AS y") == "42P16"
    db.execute("DROP VIEW twice")


def test_a_backup_of_the_first_format_restores_with_all_that_its_build_let_be_made(start_cluster, tmp_path):
    """It has views in a circle, one with two columns called `id`, and a column that is named as a dropped one is."""
    with tarfile.open(FIRST_FORMAT) as archive:
        archive.extractall(tmp_path, filter="data")
    target, totals = start_cluster(workers=1), "SELECT count(*), sum(id) FROM orders"
    target.sql(f"RESTORE FROM '{tmp_path}/backup'")
    kept = [id for id in range(1, 40_001) if id % 50]
    assert target.sql(totals) == read_backup(tmp_path / "backup").sql(totals).fetchall() == [(len(kept), sum(kept))]
    assert target.sql("SELECT count(*) FROM pg_views WHERE schemaname = 'ann'") == [(3,)]
    assert target.sql("SELECT count(*) FROM pg_tables WHERE tablename = 'odd'") == [(1,)]


def test_a_backup_mends_the_damaged_files_that_it_shares(db, tmp_path):
    db.execute(
        """CREATE TABLE rotting WITH (buckets = 1) AS
           SELECT n, md5(n::text) FROM generate_series(1, 100000) AS s(n); DELETE FROM rotting WHERE n = 1"""
    )
    db.execute("VACUUM rotting")
    db.execute("DELETE FROM rotting WHERE n = 2; INSERT INTO rotting VALUES (0, '')")
    back_up(db, tmp_path)
    for is_changed in (False, True):
        for path in tmp_path.rglob("*.parquet"):
            data = bytearray(path.read_bytes())
            data[len(data) // 2] += 1 if data[len(data) // 2] < 128 else -2
            path.write_bytes(data)
        if is_changed:
            db.execute("INSERT INTO rotting VALUES (-1, '')")
        back_up(db, tmp_path)
        db.execute(f"RESTORE TABLE rotting AS again FROM '{tmp_path}'")
        assert ask(db, "SELECT count(*) FROM again") == [(99_999 + is_changed,)]
        db.execute("DROP TABLE again PURGE")
    db.execute("DROP TABLE rotting PURGE")


def test_a_backup_takes_no_default_from_a_history_that_was_given_up(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE prices WITH (buckets = 1) AS SELECT 1 AS item")
    cluster.down()
    copies = [node.copy_disk(tmp_path / node.name) for node in cluster.nodes]
    for price in 111, 222:
        cluster.down()
        for node, disk in zip(cluster.nodes, copies):
            node.restore_disk(disk)
        with cluster.up().connect() as db:
            db.execute(f"ALTER TABLE prices ADD price INT DEFAULT {price}")
            name = back_up(db, tmp_path / "backups")
            db.execute(f"RESTORE TABLE prices AS again FROM '{tmp_path / 'backups'}' BACKUP '{name}'")
            assert ask(db, "SELECT price FROM again") == [(price,)]


def test_the_newest_backup_is_told_by_its_version_and_only_within_one_cluster(db, start_cluster, tmp_path):
    place = tmp_path / "b"
    db.execute("CREATE TABLE days AS SELECT 1 AS n")
    first = back_up(db, place)
    # As a coordinator whose clock is ahead would have named it.
    shutil.move(place / "backups" / first, place / "backups" / f"9{first[1:]}")
    db.execute("INSERT INTO days VALUES (2)")
    second = back_up(db, place)
    assert ask(db, f"RESTORE TABLE days AS newest FROM '{place}'")[0][0] == second
    assert read_backup(place).sql("SELECT count(*) FROM days").fetchall() == [(2,)]

    start_cluster(workers=1).sql(f"CREATE TABLE days AS SELECT 3 AS n; COMMIT; BACKUP TO '{place}'")
    assert ask(db, f"RESTORE TABLE days AS other FROM '{place}'") == "22023"
    with pytest.raises(SystemExit, match="several clusters"):
        read_backup(place)
    assert ask(db, f"RESTORE TABLE days AS named FROM '{place}' BACKUP '{second}'")[0][2] == 2
    assert read_backup(place / "backups" / second).sql("SELECT count(*) FROM days").fetchall() == [(2,)]
    assert json.loads((place / "backups" / second / "manifest.json").read_text())["format"] == 2
    db.execute("DROP TABLE days, newest, named")


def test_a_table_restores_though_its_group_now_has_other_buckets(db, tmp_path):
    db.execute("CREATE TABLE moved WITH (buckets = 2, colocate_with = 'g') AS SELECT 1 AS n")
    back_up(db, tmp_path)
    db.execute("DROP TABLE moved PURGE")
    db.execute("CREATE TABLE moved (n TEXT) WITH (buckets = 3, colocate_with = 'g')")
    assert "not colocated" in notices_of(db, f"RESTORE TABLE moved AS old FROM '{tmp_path}'")
    assert ask(db, "SELECT * FROM old") == [(1,)]
    db.execute("DROP TABLE moved, old")


def test_restored_rows_that_are_past_their_retention_stay_until_it_is_set_again(db, tmp_path):
    with tarfile.open(FIRST_FORMAT) as archive:
        archive.extractall(tmp_path, filter="data")
    restore = f"RESTORE TABLE aging AS {{}} FROM '{tmp_path}/backup'"
    db.execute(f"BEGIN; {restore.format('reset')}; ALTER TABLE reset RESET (retention); COMMIT")
    db.execute(restore.format("kept"))
    [setting] = re.findall(r"SET \(retention = .*?\)", notices_of(db, restore.format("expiring")))
    db.execute(f"ALTER TABLE expiring {setting}")
    wait_until(lambda: ask(db, "SELECT * FROM expiring") == [], "the row to expire")
    assert ask(db, "SELECT count(*) FROM kept UNION ALL SELECT count(*) FROM reset") == [(1,), (1,)]
    db.execute("DROP TABLE kept, reset, expiring")


def test_a_backup_succeeds_without_any_one_worker(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE ports WITH (replicated = true) AS SELECT 1 AS n")
    for worker in cluster.workers:
        wait_until(lambda: not cluster.sql("SELECT 1 FROM system.replicas WHERE state <> 'ok'"), "all replicas")
        worker.kill()
        assert cluster.sql(f"BACKUP TO '{tmp_path}/without-{worker.name}'")[0][2] == 1
        worker.start()


def test_a_restore_outlasts_a_drain_that_began_before_it(start_cluster, tmp_path):
    cluster = start_cluster(workers=4)
    leaving, rows = cluster.workers[0], "SELECT * FROM generate_series(1, 1000)"
    state = f"SELECT state FROM system.workers WHERE name = '{leaving.name}'"

    def copies():
        return sum(worker.metric("berth_replicas") for worker in cluster.workers)

    with cluster.connect() as db, cluster.connect() as load:
        db.execute(f"CREATE TABLE t WITH (replicas = 1, buckets = 8, colocate_with = 'g') AS {rows}")
        back_up(db, tmp_path / "backups")
        # It holds the moves up, as their size would.
        load.execute(f"BEGIN; CREATE TABLE z WITH (colocate_with = 'g') AS {rows}; SELECT count(*) FROM z")
        before = copies()
        db.execute(f"DRAIN WORKER '{leaving.name}'")
        wait_until(lambda: copies() > before, "a learner to copy its bucket")
        db.execute(f"BEGIN; RESTORE TABLE t AS u FROM '{tmp_path / 'backups'}'")
        load.execute("COMMIT")
        wait_until(lambda: cluster.sql(state) == [("removed",)], "the drain to end")
        leaving.kill()
        db.execute("COMMIT")
    assert cluster.sql("SELECT count(*) FROM u") == [(1000,)]


def test_a_backup_is_read_though_columns_differ_only_in_case(start_cluster, tmp_path):
    source = start_cluster(workers=1)
    source.sql('CREATE TABLE people AS SELECT 1 AS "Name", 2 AS name, 3 AS "name#2", 4 AS age')
    source.sql(f"BACKUP TO '{tmp_path}/backup'")
    duck = read_backup(tmp_path / "backup")
    assert duck.sql('SELECT "Name#1", "name#2#2", "name#2", age FROM people').fetchall() == [(1, 2, 3, 4)]
    with pytest.raises(duckdb.BinderException):
        duck.sql("SELECT name FROM people")
