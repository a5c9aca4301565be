"""Labels of other roles, and of long ago."""

import psycopg
import pytest

from cluster import ask
from known_bugs import expect, known_bug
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


@pytest.fixture
def sends(db, connect, tmp_path):
    """Two roles' loads under one label, by any route. Each gives its SQLSTATE, if it fails."""
    [(role,)] = ask(db, "SELECT current_schema")
    db.execute(f"CREATE USER {role} SUPERUSER PASSWORD 'p'")
    loaders = iter([db, connect(user=role, password="p")])

    def send(route, columns, row, option="MODE insert"):
        loader = next(loaders)
        if route != "client":
            (tmp_path / "rows.csv").write_text(f"{columns}\n{row}\n")
            loader.execute(f"SET berth.writes = {route}")
            return ask(loader, f"COPY t FROM '{tmp_path}/rows.csv' (FORMAT csv, HEADER, LABEL '{role}')")
        try:
            copy(loader, f"t ({columns})", f"{option}, LABEL '{role}'", [[row]])
        except psycopg.Error as error:
            return error.sqlstate

    return send


ROUTES = pytest.mark.parametrize(
    "routes", [("client", "client"), ("coordinator", "workers"), ("workers", "client")], ids="-".join
)


@ROUTES
@pytest.mark.parametrize(
    ("columns", "between"),
    [
        ("x INT, y INT DEFAULT 1", "ALTER TABLE t ALTER y SET DEFAULT 2"),
        ("x INT, y INT", "ALTER TABLE t ALTER y SET DEFAULT 2"),
        ("x INT", "ALTER TABLE t ADD y INT; ALTER TABLE t ALTER y SET DEFAULT 2"),
        ("y INT DEFAULT 1, x INT", "ALTER TABLE t DROP y"),
        ("x INT", "ALTER TABLE t ALTER x SET DEFAULT random() * 9"),
        ("x INT DEFAULT random() * 9", "ALTER TABLE t ALTER x DROP DEFAULT"),
        ("x INT, y TIMESTAMPTZ DEFAULT 'now'::text::timestamptz", ""),
    ],
)
def test_no_default_hides_another_roles_repeat(db, sends, routes, columns, between):
    db.execute(f"CREATE TABLE t (k INT, {columns})")
    assert sends(routes[0], "k,x", "1,5") is None
    db.execute(between)
    assert (sends(routes[1], "x,k", "5,1"), ask(db, "SELECT k, x FROM t")) == ("42710", [(1, 5)])


@ROUTES
@pytest.mark.parametrize(
    ("table", "values"),
    [
        ("(k INT, x UUID PRIMARY KEY DEFAULT gen_random_uuid())", ["a" * 32, "b" * 32]),
        ("(k INT, x TIMESTAMPTZ DEFAULT now())", ["2020-01-01", "2021-01-01"]),
        ("(k INT, x INT[] DEFAULT '{}'::int[])", ["{1}", "{2}"]),
        ("(k INT); ALTER TABLE t ADD x INT DEFAULT 0", [1, 2]),
    ],
)
def test_every_value_that_was_sent_tells_two_roles_loads_apart(db, sends, routes, table, values):
    db.execute(f"CREATE TABLE t {table}")
    assert [sends(route, "k,x", f"1,{x}") for route, x in zip(routes, values, strict=True)] == [None, None]
    assert ask(db, "SELECT count(DISTINCT x) FROM t") == [(2,)]


@pytest.mark.parametrize(
    ("table", "first", "second", "outcome"),
    [
        ("(k UUID PRIMARY KEY DEFAULT gen_random_uuid(), x INT)", ("x", "1"), ("x", "1", "MODE upsert"), ("42710", 1)),
        ("(k INT PRIMARY KEY, x INT)", ("k", "1"), ("k,op", "1,U", "OPERATION 'op'"), ("42710", 1)),
        ("(k INT PRIMARY KEY, x INT)", ("k", "1"), ("k", "1", "MODE delete"), (None, 0)),
        ("(k INT PRIMARY KEY, x INT)", ("k", "1"), ("k,op", "1,D", "OPERATION 'op'"), (None, 0)),
        (
            "(k INT PRIMARY KEY, v TIMESTAMPTZ NOT NULL DEFAULT now()) WITH (version_by = 'v')",
            ("k,v", "1,2020-01-01"),
            ("k,v", "1,2021-01-01", "MODE upsert"),
            (None, 1),
        ),
    ],
)
def test_two_roles_feeds_are_compared_by_what_was_sent(db, sends, table, first, second, outcome):
    db.execute(f"CREATE TABLE t {table}")
    assert sends("client", *first, "MODE upsert") is None
    assert (sends("client", *second), len(ask(db, "TABLE t"))) == outcome


@pytest.mark.parametrize("site", ["coordinator", "workers"])
def test_lines_of_json_count_by_the_keys_that_each_has(cluster, db, connect, tmp_path, site):
    [(role,)] = ask(db, "SELECT current_schema")
    db.execute("CREATE TABLE t (k INT, x INT DEFAULT 7, at TIMESTAMPTZ NOT NULL DEFAULT now())")
    db.execute(f"CREATE USER {role} SUPERUSER PASSWORD 'p'")
    relief, file = connect(user=role, password="p"), tmp_path / "rows.json"
    lines = '{"k": 1, "x": 1}\n{"k": 2, "at": "2020-01-01"}\n{"k": 3, "x": null}\n'
    file.write_text(lines)
    cluster.load(f"{role}.t", "--label", role, file)
    db.execute("ALTER TABLE t ALTER x SET DEFAULT 8")
    relief.execute(f"SET berth.writes = {site}")
    from_file = f"COPY t FROM '{file}' (FORMAT json, LABEL '{role}')"
    assert ask(relief, from_file) == "42710"
    assert ask(db, "SELECT k, x FROM t ORDER BY k") == [(1, 1), (2, 7), (3, None)]
    file.write_text(lines.replace("2020", "2021"))
    assert (ask(relief, from_file), ask(db, "SELECT count(*) FROM t")) == (None, [(6,)])


@ROUTES
@pytest.mark.parametrize(
    ("columns", "between"),
    [
        ("x REAL", "ALTER TABLE t ALTER x TYPE FLOAT8"),
        (
            "old INT, x FLOAT8",
            "BEGIN; CREATE TABLE n AS SELECT x, k FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t; COMMIT",
        ),
    ],
    ids=["widened", "copied"],
)
def test_no_change_of_its_columns_hides_another_roles_repeat(db, sends, routes, columns, between):
    db.execute(f"CREATE TABLE t (k INT, {columns})")
    assert sends(routes[0], "k,x", "1,1.1") is None
    db.execute(between)
    assert (sends(routes[1], "k,x", "1,1.1"), ask(db, "SELECT k FROM t")) == ("42710", [(1,)])


def test_a_widened_timestamp_hides_no_other_roles_repeat(db, sends):
    db.execute("CREATE TABLE t (k INT, x TIMESTAMP(0))")
    assert sends("workers", "k,x", "1,2020-01-01 01:00:00.6") is None
    db.execute("ALTER TABLE t ALTER x TYPE TIMESTAMP")
    assert sends("workers", "k,x", "1,2020-01-01 01:00:00.6") == "42710"


def test_nor_does_text_that_has_lost_its_length(db, sends):
    db.execute("CREATE TABLE t (k INT, x CHAR(3))")
    assert sends("client", "x", "a  ") is None
    db.execute("ALTER TABLE t ALTER x TYPE TEXT")
    assert sends("client", "x", "a  ") == "42710"


@known_bug("the digest does not say which column has which value")
def test_the_same_values_in_other_columns_are_no_repeat(db, sends):
    db.execute("CREATE TABLE t (k INT, x INT)")
    assert sends("client", "k,x", "1,2") is None
    expect(sends("client", "k,x", "2,1") is None)
