"""Labels of other roles, and of long ago."""

import psycopg
import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401
from test_keys import copy

# ruff: noqa: F811


def load(db, label, rows, table="t"):
    try:
        with db.cursor().copy(f"COPY {table} (k) FROM STDIN (LABEL '{label}')") as stream:
            [stream.write_row([row]) for row in rows]
    except psycopg.Error as error:
        return error.sqlstate


def test_another_role_repeats_a_label(db, connect, tmp_path):
    db.execute("CREATE TABLE t (k INT, at TIMESTAMPTZ DEFAULT now()); CREATE USER relief PASSWORD 'p'")
    db.execute(f"GRANT INSERT ON t TO relief; GRANT SELECT ON PLACE '{tmp_path}' TO relief")
    relief = connect(user="relief", password="p")
    assert [load(db, "monday", [1, 2]), load(relief, "monday", [2, 1]), load(db, "monday", [1, 2])] == [
        None,
        "42710",
        None,
    ]
    (tmp_path / "rows.csv").write_text("k\n3\n")
    from_file = f"COPY t (k) FROM '{tmp_path}/rows.csv' (FORMAT csv, HEADER, LABEL 'tuesday')"
    assert [ask(loader, from_file) for loader in (relief, db)] == [None, "42710"]
    assert ask(db, "SELECT k FROM t ORDER BY k") == [(1,), (2,), (3,)]


def test_another_role_sends_the_rows_of_a_file_itself(db, connect, tmp_path):
    db.execute("CREATE TABLE t (k INT); CREATE USER sender PASSWORD 'p'; GRANT INSERT ON t TO sender")
    (tmp_path / "rows.csv").write_text("k\n1\n")
    db.execute(f"COPY t (k) FROM '{tmp_path}/rows.csv' (FORMAT csv, HEADER, LABEL 'friday')")
    assert (load(connect(user="sender", password="p"), "friday", [1]), ask(db, "TABLE t")) == ("42710", [(1,)])


@pytest.mark.parametrize("site", ["coordinator", "workers"])
def test_another_roles_load_is_compared_by_its_rows_whatever_files_they_are_in(db, connect, tmp_path, site):
    role, rows = f"porter_{site}", [f"{n},note {n % 7},{n}.50\n" for n in range(60_000)]
    db.execute("CREATE TABLE t (k INT, note TEXT, due NUMERIC, at TIMESTAMPTZ DEFAULT now()) WITH (buckets = 4)")
    db.execute(f"CREATE USER {role} PASSWORD 'p'; GRANT INSERT ON t TO {role}")
    db.execute(f"GRANT SELECT ON PLACE '{tmp_path}' TO {role}; SET berth.writes = {site}")
    porter = connect(user=role, password="p")

    def from_files(loader, folder, *files):
        (tmp_path / folder).mkdir()
        for number, lines in enumerate(files):
            (tmp_path / folder / f"{number}.csv").write_text("k,note,due\n" + "".join(lines))
        return ask(loader, f"COPY t (k, note, due) FROM '{tmp_path / folder}' (FORMAT csv, HEADER, LABEL '{site}')")

    assert from_files(db, "first", rows) is None
    assert from_files(porter, "same", rows[5::-1], rows[6:]) == "42710"
    with pytest.raises(psycopg.errors.DuplicateObject):
        with porter.cursor().copy(f"COPY t (k, note, due) FROM STDIN (FORMAT csv, LABEL '{site}')") as stream:
            stream.write("".join(rows))
    assert from_files(porter, "other", rows[1:]) is None
    assert ask(db, "SELECT count(*) FROM t") == [(2 * len(rows) - 1,)]


def test_a_role_blocks_no_load_by_guessing_its_label(db, connect):
    db.execute("CREATE TABLE t (k INT); CREATE USER guesser PASSWORD 'p'; GRANT INSERT ON t TO guesser")
    guesser = connect(user="guesser", password="p")
    assert [load(guesser, "other rows", [0]), load(guesser, "no rows", [])] == [None] * 2
    guesser.execute("CREATE TEMP TABLE t (k INT)")
    assert load(guesser, "other table", [3]) is None
    assert [load(db, label, [k]) for k, label in enumerate(["other rows", "no rows", "other table"], 1)] == [None] * 3
    assert ask(db, "SELECT k FROM t ORDER BY k") == [(0,), (1,), (2,), (3,)]


def test_a_very_old_label_is_repeated(db):
    db.execute("CREATE TABLE t (k INT)")
    for number in [*range(10_001), 0]:
        copy(db, "t", f"LABEL 'load {number}'", [] if number else [(1,)])
    assert ask(db, "TABLE t") == [(1,)]


@pytest.mark.parametrize(
    "lacked",
    [
        "TEXT",
        "INT DEFAULT -1",
        "TIMESTAMPTZ DEFAULT now()",
        "TEXT DEFAULT 'by ' || current_user",
        "FLOAT DEFAULT random()",
    ],
)
def test_another_roles_repeat_is_refused_whatever_columns_it_lacks(db, connect, tmp_path, lacked):
    [(role,)] = ask(db, "SELECT current_schema")
    db.execute(f"CREATE TABLE t (k INT, other {lacked}); CREATE USER {role} PASSWORD 'p'; GRANT INSERT ON t TO {role}")
    db.execute(f"GRANT SELECT ON PLACE '{tmp_path}' TO {role}")
    relief = connect(user=role, password="p")
    (tmp_path / "rows.csv").write_text("k\n1\n")
    (tmp_path / "rows.json").write_text('{"k": 1}\n')
    assert load(db, role, [1]) is None
    for change in "", "ALTER TABLE t ADD note TEXT", "ALTER TABLE t ADD kind INT DEFAULT 7":
        db.execute(change)
        for place in "rows.csv' (FORMAT csv, HEADER", "rows.json' (FORMAT json":
            assert ask(relief, f"COPY t FROM '{tmp_path}/{place}, LABEL '{role}')") == "42710"
        assert load(relief, role, [1]) == "42710"
    assert (load(relief, role, [2]), ask(db, "SELECT k FROM t ORDER BY k")) == (None, [(1,), (2,)])


@pytest.mark.parametrize(
    ("column", "mode"),
    [
        ("INT DEFAULT 0", "insert"),
        ("BIGINT DEFAULT -1", "insert"),
        ("NUMERIC(5, 1) DEFAULT 0.5", "insert"),
        ("VARCHAR(9) DEFAULT 'now()'", "insert"),
        ("INT DEFAULT random() * 9", "upsert"),
    ],
)
def test_a_column_with_a_default_tells_two_roles_loads_apart(db, connect, column, mode):
    [(role,)] = ask(db, "SELECT current_schema")
    db.execute(f"CREATE TABLE t (k {column} PRIMARY KEY); CREATE USER {role} PASSWORD 'p'; GRANT ALL ON t TO {role}")
    for k, loader in enumerate([connect(user=role, password="p"), db], 1):
        copy(loader, "t", f"MODE {mode}, LABEL '{role}'", [(k,)])
    assert ask(db, "SELECT count(*) FROM t") == [(2,)]
