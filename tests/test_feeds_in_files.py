"""`berth load` changes no stored value that its files do not speak of, and takes them in the order and the zone meant."""

import datetime
import os
from functools import partial

import pandas
import pytest

from cluster import ask, berth
from known_bugs import expect, known_bug
from lakes import text

STORED = [(1, "booked", "fragile"), (2, "booked", None)]


@pytest.fixture
def load(cluster, db):
    db.execute("""DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, status TEXT, note TEXT) WITH (buckets = 1);
        INSERT INTO t VALUES (1, 'booked', 'fragile'), (2, 'booked', NULL)""")
    return lambda *arguments: berth("load", "--url", cluster.url, "--table", "t", *arguments, check=False).stderr


@pytest.mark.parametrize(
    ("name", "content", "flags", "line"),
    [
        ("a.csv", "id,status\n1,shipped\n", "--mode upsert", 2),
        ("a.csv", "id,status,note\n1,shipped,x\n", "--mode upsert --ignore note", 2),
        ("a.csv", "id,op,status\n2,D,\n1,U,delayed\n", "--operation op", 3),
        ("a.jsonl", '{"id": 1, "status": "shipped"}\n', "--mode upsert", 1),
        ("a.jsonl", '{"op": "d", "id": 2}\n{"op": "u", "id": 1, "status": "shipped"}\n', "--operation op", 2),
    ],
)
def test_upserts_that_lack_a_column_are_refused(load, db, tmp_path, name, content, flags, line):
    error = load(*flags.split(), text(tmp_path / name, content))
    assert f"line {line}: an upsert replaces the whole row, and the file lacks the column note" in error
    assert ask(db, "SELECT * FROM t ORDER BY 1") == STORED


def test_a_feeds_deletes_need_only_their_key(load, db, tmp_path):
    text(tmp_path / "a.csv", "id,op\n1,D\n"), text(tmp_path / "b.jsonl", '{"op": "delete", "id": 2}\n')
    assert (load("--operation", "op", tmp_path), ask(db, "TABLE t")) == ("", [])


@pytest.mark.parametrize(
    "names",
    [
        ["part-2", "part-9", "part-11"],
        ["day=9/z", "day=10/a"],
        ["2027-9-30", "2027-10-2", "2027-10-11"],
        ["changes", "changes2", "changes10"],
        ["000F", "0010", "001A"],
        ["2027-9-30", "2027-10-2"],
        ["day=9/hour=23", "day=10/hour=0"],
        ["d9h23", "d10h0"],
        ["0009-of-a-retry", "000A", "0019", "001A"],
        ["1019-9", "101A-10"],
        ["01JQC34W8Z3V5X7Y9B2C4D6E8F-80", "01JQC3A0KM3V5X7Y9B2C4D6E8F-120"],
    ],
    ids=" ".join,
)
def test_the_last_file_of_a_feed_wins(load, db, tmp_path, names):
    for number, name in enumerate(names):
        text(tmp_path / f"{name}.csv", f"id,status,note\n{number},{name},\n{number + 1},overwritten,\n")
    for place in tmp_path, tmp_path / "**/*.csv":
        assert load("--mode", "upsert", place) == ""
        assert ask(db, f"SELECT status FROM t WHERE id < {len(names)} ORDER BY id") == [(name,) for name in names]


@pytest.mark.parametrize(
    "names",
    [
        ["1798761600.375", "1798761600.5"],
        ["2027-01-01T08:00:00.375Z", "2027-01-01T08:00:00.5Z"],
        ["20270101.9", "20270101.11"],
        ["9", "19", "1A"],
        ["0019-9", "0019-10", "001A-1"],
    ],
    ids=" ".join,
)
def test_names_with_two_orders_are_refused_until_they_are_listed(load, db, tmp_path, names):
    files = [text(tmp_path / f"{name}.csv", f"id,status,note\n1,{name},\n") for name in names]
    assert "has the later changes: list the files in their order" in load("--mode", "upsert", tmp_path)
    assert ask(db, "SELECT * FROM t ORDER BY 1") == STORED
    assert (load("--mode", "upsert", *files), ask(db, "SELECT status FROM t WHERE id = 1")) == ("", [(names[-1],)])


def test_times_of_two_precisions_are_no_counters(load, tmp_path):
    for name in "202701011800", "20270102":
        text(tmp_path / f"{name}.csv", "id,status,note\n1,,\n")
    assert "has the later changes" in load("--mode", "upsert", tmp_path)


def test_a_shells_order_is_refused_for_names_of_one_length_too(load, tmp_path):
    files = [text(tmp_path / f"2027-{day}.csv", "id,status,note\n1,,\n") for day in ("10-2", "9-30")]
    assert "10-2.csv is given before" in load("--mode", "upsert", *files)


@known_bug("upserts from JSON that leaves its NULLs out are refused if a column is NULL throughout a file")
def test_upserts_of_json_may_leave_out_a_column_of_nulls(load, tmp_path):
    expect(load("--mode", "upsert", text(tmp_path / "a.jsonl", '{"id": 2, "status": "shipped"}\n')) == "")


def test_files_that_a_shell_has_put_out_of_order_are_refused(load, db, tmp_path):
    files = [text(tmp_path / f"part-{number}.csv", f"id,status,note\n1,{number},\n") for number in (1, 9, 11)]
    for as_sorted in sorted(files), [files[2], files[0], files[1]]:
        assert "part-11.csv is given before" in load("--mode", "upsert", *as_sorted)
    assert ask(db, "SELECT * FROM t ORDER BY 1") == STORED
    for given, last in (files, "11"), (files[::-1], "1"):
        assert (load("--mode", "upsert", *given), ask(db, "SELECT status FROM t WHERE id = 1")) == ("", [(last,)])


@pytest.mark.parametrize(
    "variables",
    [
        {"PGTZ": "Asia/Tokyo"},
        {"PGOPTIONS": "-c TimeZone=Asia/Tokyo"},
        {"PGOPTIONS": "-c work_mem=1GB --timezone=Asia/Tokyo -c search_path=elsewhere"},
        {"PGOPTIONS": "-c TimeZone=Europe/Oslo", "PGTZ": "Asia/Tokyo"},
    ],
    ids=" ".join,
)
def test_times_are_read_in_the_zone_that_psql_would_use(cluster, db, tmp_path, variables):
    db.execute("DROP TABLE IF EXISTS times; CREATE TABLE times (at TIMESTAMPTZ) WITH (buckets = 1)")
    path = text(tmp_path / "a.csv", "at\n2027-01-05 09:00\n")
    berth("load", "--url", cluster.url, "--table", "times", path, env=os.environ | variables)
    assert ask(db, "TABLE times") == [(datetime.datetime(2027, 1, 5, tzinfo=datetime.UTC),)]


def test_an_operators_command_takes_no_settings_from_the_variables_of_psql(cluster):
    variables = {"PGOPTIONS": "-c work_mem=1GB", "PGTZ": "Atlantis/Harbour"}
    done = berth("status", "--url", cluster.url, env=os.environ | variables, check=False)
    assert (done.returncode, done.stderr) == (0, "")


def test_a_feed_makes_its_table_without_its_operation(cluster, db, tmp_path):
    path = text(tmp_path / "a.csv", "Op,id,port\nI,1,Oslo\nI,2,Riga\nD,1,\n")
    berth("load", "--url", cluster.url, "--table", "made", "--create=primary_key = 'id'", "--operation", "op", path)
    assert ask(db, "TABLE made") == [(2, "Riga")]


@pytest.mark.parametrize(
    ("kind", "version"), [("BIGINT", "100101"), ("BIGINT", "1704067200000"), ("DATE", "25/04/2024")]
)
def test_the_version_of_a_delete_without_a_header_has_its_columns_type(load, db, tmp_path, kind, version):
    db.execute(f"""DROP TABLE t; CREATE TABLE t ("Seen at" {kind}, id INT PRIMARY KEY) WITH (version_by = 'Seen at');
        INSERT INTO t VALUES ('{"1999-01-01" if kind == "DATE" else 1}', 1)""")
    assert (load("--mode", "delete", text(tmp_path / "a.csv", f"1,{version}\n")), ask(db, "TABLE t")) == ("", [])


@pytest.mark.parametrize(("status", "operation", "column"), [(None, "U", "status"), ("lost", "t", "op")])
@pytest.mark.parametrize(("format", "place"), [("csv", "line 4"), ("jsonl", "line 3"), ("parquet", "row 3")])
def test_a_feeds_bad_row_is_named(load, db, tmp_path, format, place, status, operation, column):
    db.execute("DROP TABLE t; CREATE TABLE t (id INT PRIMARY KEY, status TEXT NOT NULL) WITH (buckets = 1)")
    rows = pandas.DataFrame({"id": [7, 8, 9], "status": [None, "booked", status], "op": ["D", "U", operation]})
    writers = {
        "csv": rows.to_csv,
        "jsonl": partial(rows.to_json, orient="records", lines=True),
        "parquet": rows.to_parquet,
    }
    writers[format](path := tmp_path / f"a.{format}", index=False)
    assert f"{place}, column {column}" in load("--operation", "op", path)
