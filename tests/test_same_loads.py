"""A label makes a repeat only of the same load: the same rows, for the same tables."""

import contextlib
import subprocess

import pytest

from cluster import BERTH, ask
from test_ddl_layout import connect, db  # noqa: F401
from test_feed_limits import load

# ruff: noqa: F811


def load_file(cluster, db, file, label, text):
    file.write_text(text)
    [(schema,)] = ask(db, "SELECT current_schema")
    command = [BERTH, "load", "--url", cluster.url, "--table", f"{schema}.t", "--label", label, file]
    return subprocess.run(command, capture_output=True, text=True)


def test_a_first_load_of_no_rows_is_not_called_a_repeat(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    first, again = [load_file(cluster, db, tmp_path / "day.csv", tmp_path.name, "n\n").stdout for _ in range(2)]
    assert first.startswith("Loaded 0 rows") and again.startswith("Nothing new was loaded")


@pytest.mark.parametrize("label", ["", " "])
def test_an_empty_label_is_refused(cluster, db, tmp_path, label):
    db.execute("CREATE TABLE t (n INT)")
    assert "cannot be empty" in load_file(cluster, db, tmp_path / "day.csv", label, "n\n1\n").stderr
    assert ask(db, f"COPY t FROM '{tmp_path}/day.csv' (FORMAT csv, HEADER, LABEL '{label}')") == "22023"
    assert ask(db, "TABLE t") == []


@pytest.mark.parametrize("site", ["coordinator", "workers"])
def test_a_label_is_not_used_again_for_other_rows(cluster, db, tmp_path, site):
    db.execute(f"CREATE TABLE t (n INT); SET berth.writes = {site}")
    file, rows = tmp_path / "day.csv", "".join(f"{n}\n" for n in range(50_000))
    from_file = f"COPY t FROM '{file}' (FORMAT csv, HEADER, LABEL '{tmp_path.name}', REJECTS bad, REJECT_LIMIT 1)"
    file.write_text(f"n\n{rows}x\n")
    assert [db.execute(from_file).rowcount for _ in range(2)] == [50_000, 0]
    assert "Nothing new" in load_file(cluster, db, file, tmp_path.name, f"n\n{rows}").stdout
    assert "other rows has been committed" in load_file(cluster, db, file, tmp_path.name, f"n\n{rows}7\n").stderr
    assert ask(db, from_file) == "42710"
    assert ask(db, "SELECT count(*), (SELECT count(*) FROM bad) FROM t") == [(50_000, 1)]


def test_nor_by_the_loser_of_a_race(db, connect, tmp_path):
    db.execute("CREATE TABLE t (k INT)"), db.execute("BEGIN")
    assert [load(db, tmp_path.name, [1]), load(connect(), tmp_path.name, [2])] == [None, None]
    assert (ask(db, "COMMIT"), ask(db, "TABLE t")) == ("42710", [(2,)])


def test_a_staged_load_is_a_repeat_only_for_the_tables_of_its_statements(db, tmp_path):
    def job(table):
        db.execute("BEGIN; TRUNCATE stage"), load(db, tmp_path.name, [1], "stage")
        return ask(db, f"INSERT INTO {table} SELECT k FROM stage WHERE k > 1; COMMIT")

    db.execute("CREATE TABLE stage (k INT); CREATE TABLE orders (k INT); CREATE TABLE items (k INT)")
    assert [job("orders"), job("orders"), job("items")] == [None, None, "42710"]


@pytest.mark.parametrize("labelled", [0, 1])
def test_every_copy_of_a_transaction_counts(db, connect, tmp_path, labelled):
    def job(session, rows):
        session.execute("BEGIN")
        for at in 0, 1:
            with session.cursor().copy("COPY t FROM STDIN" + f" (LABEL '{role}')" * (at == labelled)) as stream:
                [stream.write_row([row]) for row in rows if at != labelled]
        return ask(session, "COMMIT")

    [(role,)] = ask(db, "SELECT current_schema")
    db.execute(f"CREATE TABLE t (k INT); CREATE USER {role} SUPERUSER PASSWORD 'p'")
    other = connect(user=role, password="p")
    assert [job(db, [1]), job(db, [1]), job(db, [2]), job(other, [1])] == [None, None, "42710", "42710"]
    assert (job(other, [2]), ask(db, "SELECT k FROM t ORDER BY k")) == (None, [(1,), (2,)])


@pytest.mark.parametrize(
    ("first", "other"),
    [
        ({"t": "1,2"}, {"t": "2,1"}),
        ({"t": "1,1234567.89"}, {"t": "1,1234567.88"}),
        ({"t": "1,1", "u": "2,2"}, {"t": "2,2", "u": "1,1"}),
    ],
    ids=["columns", "digits", "tables"],
)
def test_a_roles_own_loads_are_told_apart_by_where_each_value_is(db, tmp_path, first, other):
    def job(rows):
        db.execute("BEGIN")
        for table, row in rows.items():
            with db.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, LABEL '{tmp_path}')") as stream:
                stream.write(row)
        return ask(db, "COMMIT")

    db.execute("CREATE TABLE t (x FLOAT8, y FLOAT8); CREATE TABLE u (x FLOAT8, y FLOAT8)")
    assert [job(first), job(first), job(other)] == [None, None, "42710"]


@pytest.mark.parametrize(
    ("columns", "value", "change", "is_skipped"),
    [
        ("id INT, k REAL", "0.1", "ALTER TABLE t ALTER k TYPE FLOAT8", True),
        ("x INT, k INT", "1", "CREATE TABLE n AS SELECT k FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t", True),
        ("k TIMESTAMP(0)", "2027-01-01 01:01:01.4", "ALTER TABLE t ALTER k TYPE TIMESTAMP", False),
    ],
)
def test_a_change_of_columns_makes_no_other_load_of_a_repeat(db, tmp_path, columns, value, change, is_skipped):
    (tmp_path / "day.csv").write_text(f"k\n{value}\n")
    load = f"COPY t (k) FROM '{tmp_path}/day.csv' (FORMAT csv, HEADER, LABEL '{tmp_path}')"
    db.execute(f"CREATE TABLE t ({columns})"), db.execute(load), db.execute(change)
    with contextlib.nullcontext() if is_skipped else pytest.raises(Exception, match="check the table"):
        db.execute(load)
    assert len(ask(db, "TABLE t")) == 1


def test_a_copy_that_precedes_the_label_in_a_pipeline_counts(db, tmp_path):
    def job(n):
        (tmp_path / "first.csv").write_text(f"n\n{n}\n")
        with db.pipeline():
            db.execute(f"COPY t FROM '{tmp_path}/first.csv' (FORMAT csv, HEADER)")
            db.execute(f"COPY t FROM '{tmp_path}/last.csv' (FORMAT csv, HEADER, LABEL '{tmp_path}')")

    db.execute("CREATE TABLE t (n INT)"), (tmp_path / "last.csv").write_text("n\n0\n")
    job(1), job(1)
    with pytest.raises(Exception, match="other rows"):
        job(2)
