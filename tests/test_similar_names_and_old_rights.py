"""Open bugs: names in files that are nearly the same, and rights that meet a snapshot or a backup."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ask
from doors import log_in
from known_bugs import expect, known_bug


@known_bug("IGNORE also drops a similar name that the table has")
def test_ignore_spares_a_column_that_the_table_spells_exactly(db, tmp_path):
    (tmp_path / "old.csv").write_text("n,zip_code\n1,north\n")
    (tmp_path / "new.csv").write_text("n,zipcode\n2,south\n")
    db.execute("CREATE TABLE towns (n INT, zipcode TEXT)")
    db.execute(f"COPY towns FROM '{tmp_path}' (FORMAT csv, IGNORE 'zip_code')")
    stored = db.execute("SELECT zipcode FROM towns ORDER BY n").fetchall()
    expect(stored == [(None,), ("south",)], stored)


@known_bug("a file's similar name wins over its folder's exact one")
def test_a_folders_exact_name_wins_over_a_similar_one(db, tmp_path):
    (folder := tmp_path / "shop_name=corner").mkdir()
    pq.write_table(pa.table({"n": [1], "shopName": ["other"]}), folder / "part.parquet")
    db.execute("CREATE TABLE shops (n INT, shop_name TEXT)")
    db.execute(f"COPY shops (n, shop_name) FROM '{tmp_path}' (FORMAT parquet)")
    stored = db.execute("TABLE shops").fetchall()
    expect(stored == [(1, "corner")], stored)


@known_bug("keys of JSON that differ in case or a last sign are mixed up")
@pytest.mark.parametrize(
    "lines",
    [['{"v":7}', '{"V":"a"}', '{"v":30,"V":"b"}'], ['{"v":30}', '{"v-":40}', '{"v+":50}']],
    ids=["case", "sign"],
)
def test_similar_keys_of_json_stay_apart(db, tmp_path, lines):
    (tmp_path / "lines.json").write_text("\n".join(lines))
    greatest = db.execute(f"SELECT max(v) FROM read_json('{tmp_path}')").fetchall()
    expect(greatest == [(30,)], greatest)


@known_bug("a view that checks permissions by a union shows revoked rows in a snapshot")
def test_a_union_view_hides_revoked_rows_in_a_snapshot(cluster, db):
    db.execute(
        """CREATE USER eve PASSWORD 'p';
           CREATE TABLE notes AS SELECT 1 AS n, 'secret' AS body; CREATE TABLE readers AS SELECT 1 AS n, 'eve' AS who;
           CREATE VIEW mine AS SELECT min(body) AS body FROM
             (SELECT n, body, 0 AS allowed FROM notes UNION ALL SELECT n, NULL, 1 FROM readers WHERE who = current_user) u
             GROUP BY n HAVING max(allowed) = 1;
           GRANT SELECT ON mine TO eve"""
    )
    db.execute("CREATE SNAPSHOT permitted")
    with log_in(cluster, "eve") as eve:
        assert ask(eve, "TABLE mine") == [("secret",)]
        db.execute("DELETE FROM readers")
        assert ask(eve, "TABLE mine") == []
        eve.execute("SET berth.as_of = 'permitted'")
        seen = ask(eve, "TABLE mine")
    expect(seen in ([], "42501"), seen)


@known_bug("RESTORE TABLE is refused after a column that a policy reads was renamed or widened")
@pytest.mark.parametrize("change", ["renamed", "widened"])
def test_a_table_is_restored_after_a_policys_column_changed(db, tmp_path, change):
    db.execute(
        f"""CREATE SCHEMA {change}; SET search_path = {change};
            CREATE TABLE staff (login TEXT, site INT); INSERT INTO staff VALUES ('eve', 5);
            CREATE TABLE visits (site INT); INSERT INTO visits VALUES (5); ALTER TABLE visits ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON visits USING (site IN (SELECT site FROM staff WHERE login = current_user))"""
    )
    if change == "renamed":
        db.execute("ALTER TABLE staff RENAME COLUMN login TO person")
    db.execute(f"BACKUP TO '{tmp_path}'")
    db.execute("DROP TABLE visits")
    db.execute("DROP TABLE staff" if change == "renamed" else "ALTER TABLE staff ALTER COLUMN site TYPE BIGINT")
    for table in ["visits", "staff"] if change == "renamed" else ["visits"]:
        expect(ask(db, f"RESTORE TABLE {change}.{table} FROM '{tmp_path}'") != "2BP01", f"{table} gets 2BP01")
        assert ask(db, f"SELECT site FROM {table}") == [(5,)]
