"""`berth load` stores what its files say, or fails with the place and stores nothing."""

import json
from datetime import datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ask, berth


def parquet(options=None, **columns):
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(columns), sink, **options or {})
    return sink.getvalue().to_pybytes()


@pytest.fixture
def load(cluster, db, tmp_path):
    """Loads a folder of these files into a table of these columns, or with None into one that it makes."""

    def load(columns, files, *flags):
        db.execute("DROP TABLE IF EXISTS t" + (f"; CREATE TABLE t ({columns})" if columns else ""))
        for name, data in files.items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_bytes(data)
        flags += () if columns else ("--create",)
        return berth("load", "--url", cluster.url, "--table", "t", *flags, tmp_path, check=False)

    return load


INT96 = {"use_deprecated_int96_timestamps": True}
ENDS = [datetime(1, 1, 1), datetime(9999, 12, 31)]
TEXTS = "a TEXT, b TEXT"
CENTS = parquet(a=pa.array([Decimal("1.25")], pa.decimal128(10, 2)))

STORED = {
    "lines that end in CR": ("a INT, b TEXT", {"1.csv": b"a,b\r1,x\r2,y\r"}, ["1", "2"]),
    "lines of one column that end in CR": ("a TEXT", {"1.csv": b"x\ry\r"}, ["x", "y"]),
    "a header below an empty line": (TEXTS, {"1.csv": b"\na,b\nNO,Oslo\n"}, ["NO"]),
    "a byte order mark": ("a TEXT", {"1.csv": b"\xef\xbb\xbfx\n"}, ["x"]),
    "INT96": (None, {"1.parquet": parquet(INT96, a=ENDS)}, ["0001-01-01 00:00:00", "9999-12-31 00:00:00"]),
    "INT96 into a table that exists": (
        "a TIMESTAMP",
        {"1.parquet": parquet(INT96, a=ENDS)},
        ["0001-01-01 00:00:00", "9999-12-31 00:00:00"],
    ),
    "INT96 in a list": (None, {"1.parquet": parquet(INT96, a=[ENDS[1:]])}, ['{"9999-12-31 00:00:00"}']),
    "durations in each unit": (
        None,
        {f"{unit}.parquet": parquet(a=pa.array([2000], pa.duration(unit))) for unit in ["s", "ms", "us", "ns"]},
        ["00:00:00.000002", "00:00:00.002", "00:00:02", "00:33:20"],
    ),
    "later places that are zeros": (
        None,
        {"1.parquet": CENTS, "2.csv": b"a\n2.500\n300e-4\n0.000\n"},
        ["0.00", "0.03", "1.25", "2.50"],
    ),
    "a span of hours": (None, {"1.csv": b"a\n2024-01-01 10:00-11:00\n"}, ["2024-01-01 10:00-11:00"]),
    "later doubles": (
        None,
        {"1.csv": b"a\n0.5\n", "2.parquet": parquet(a=[0.1 + 0.2])},
        ["0.30000000000000004", "0.5"],
    ),
    "floats as decimals": (
        "a DECIMAL(30, 10)",
        {"1.parquet": parquet(a=[98765432101.0]), "2.parquet": parquet(a=pa.array([0.1], pa.float32()))},
        ["0.1000000000", "98765432101.0000000000"],
    ),
    "floats as decimals with no scale": (
        "a DECIMAL",
        {"1.parquet": parquet(a=[98765432101.0, 123456789012345.0])},
        ["123456789012345", "98765432101"],
    ),
    "a decimal as a double": (
        "a FLOAT8",
        {"1.parquet": parquet(a=[Decimal("0.059115343500130396")])},
        ["0.059115343500130396"],
    ),
    "a named zone": (None, {"1.csv": b"a\n2024-01-01 10:00 PST\n"}, ["2024-01-01 18:00:00+00"]),
    "a telephone number": (None, {"1.csv": b"a\n+4712345678\n"}, ["+4712345678"]),
    "more digits than a double has": (None, {"1.csv": b"a\n0.5\n9007199254740993\n"}, ["0.5", "9007199254740993"]),
    "16 digits that a double lacks": (None, {"1.csv": b"a\n99999999999999.99\n"}, ["99999999999999.99"]),
    "a late postal code": (None, {"1.csv": b"a\n" + b"1\n" * 100_001 + b"0123\n"}, ["0123", "1"]),
    "a key that a line lacks": (
        "a INT DEFAULT 2 + 3, b TEXT",
        {"1.jsonl": b'{"b": "x\\n\\\\.\\t"}\n{"a": 9}\n'},
        ["5", "9"],
    ),
    "lines with no key": ("a TEXT DEFAULT 'it''s'", {"1.jsonl": b"{}\n"}, ["it's"]),
    "a folder's column that the file has too": (None, {"a=1/1.csv": b"a\n1\n"}, ["1"]),
    "a folder's column that the table lacks": ("a INT", {"b=1/1.csv": b"a\n1\n"}, ["1"]),
}


@pytest.mark.parametrize("name", STORED)
def test_a_file_is_stored_as_it_is(load, db, name):
    columns, files, values = STORED[name]
    done = load(columns, files)
    assert done.returncode == 0, done.stderr
    assert [a for (a,) in ask(db, "SELECT DISTINCT a::text FROM t ORDER BY 1")] == values


CHECKED = {"compression": "none", "use_dictionary": False, "write_statistics": False, "write_page_checksum": True}
ROTTEN = parquet(CHECKED, a=[1001, 1002]).replace((1002).to_bytes(8, "little"), (77).to_bytes(8, "little"))
NUMBERS = parquet({"row_group_size": 100}, a=range(1000))

REFUSED = {
    "a stray CR": (TEXTS, {"1.csv": b"x,y\nx,y\rz\n"}, "1.csv: line 2"),
    "a page that fails its checksum": ("a BIGINT", {"1.parquet": ROTTEN}, "1.parquet is damaged"),
    "a file that was cut to nothing": ("a INT", {"1.csv.gz": b""}, "1.csv.gz: it was cut short"),
    "a zero byte": ("a TEXT", {"1.parquet": parquet(a=["x", "up\0down"])}, "1.parquet: COPY t, row 2, column a"),
    "a time of day past midnight": (
        "a TIME",
        {"1.parquet": parquet(a=pa.array([90000 * 10**6], pa.time64("us")))},
        "1.parquet",
    ),
    "one of many files": (
        "a INT",
        {"1.parquet": NUMBERS, "2.parquet": parquet({"row_group_size": 100}, a=[*range(700), 2**40])},
        "2.parquet: COPY t, row 701, column a",
    ),
    "JSON after empty lines": (
        "a INT",
        {"1.jsonl": b'\n{"a": 1}\n\n{"a": "x"}\n'},
        "1.jsonl: COPY t, line 4, column a",
    ),
    "a folder's column": (None, {"b=north/1.parquet": NUMBERS}, "1.parquet: column b"),
    "a folder's column that the table has": (TEXTS, {"b=north/1.csv": b"a\nx\n"}, "1.csv: column b"),
    "a later time of day": (None, {"1.csv": b"a\n2024-01-01\n", "2.csv": b"a\n2024-01-01 13:45\n"}, "2.csv: line 2"),
    "a later offset": (
        None,
        {"1.jsonl": b'{"a": "2024-01-01 10:00"}\n', "2.jsonl": b'{"a": "2024-01-01 10:00+09"}\n'},
        "2.jsonl: line 1, column a",
    ),
    "a later postal code": (None, {"1.csv": b"a\r\n45\r\n", "2.csv": b"a\r\n1\r\n0123\r\n"}, "2.csv: line 3, column a"),
    "a later code among fractions": (None, {"1.csv": b"a\n4.5\n", "2.csv": b"a\n0123\n"}, "2.csv: line 2, column a"),
    "a duration as its count": ("a BIGINT", {"1.parquet": parquet(a=pa.array([90], pa.duration("ms")))}, "column a"),
    "a duration as a numeric": ("a NUMERIC", {"1.parquet": parquet(a=pa.array([90], pa.duration("ms")))}, "column a"),
    "a later, wider float": (
        None,
        {"1.parquet": parquet(a=pa.array([1], pa.float32())), "2.parquet": parquet(a=[0.1234567890123])},
        "2.parquet: column a",
    ),
    "later places in CSV": (None, {"1.parquet": CENTS, "2.csv": b"a\n1.50\n1.234\n"}, "2.csv: line 3, column a"),
    "later places in JSON": (None, {"1.parquet": CENTS, "2.jsonl": b'{"a": "15e-4"}\n'}, "2.jsonl: line 1, column a"),
    "later places in an array": (
        None,
        {"1.parquet": parquet(a=[[Decimal("1.25")]]), "2.csv": b'a\n"{1,NULL}"\n"{1,1.234}"\n'},
        "2.csv: line 3, column a",
    ),
    "later digits for a real": (
        None,
        {"1.parquet": parquet(a=pa.array([1], pa.float32())), "2.csv": b"a\n0.1\n0.1234567890123\n"},
        "2.csv: line 3, column a",
    ),
    "no header to make a table from": (None, {"1.csv": b"1,x\n2,y\n"}, "1.csv: 1 in line 1"),
    "half a header": (TEXTS, {"1.csv": b"country,a\nNO,Oslo\n"}, "1.csv: line 1"),
    "a header in line 2": (TEXTS, {"1.csv": b"DE,Kiel\na,b\nNO,Oslo\n"}, "1.csv: line 2"),
    "a header in one part": (TEXTS, {"1.csv": b"b,a\nDE,Kiel\n", "2.csv": b"NO,Oslo\n"}, "2.csv does not name"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_file_that_would_be_changed_is_refused_with_the_place(load, db, name):
    columns, files, place = REFUSED[name]
    done = load(columns, files)
    assert done.returncode == 1 and place in done.stderr, done.stderr
    assert ask(db, "SELECT * FROM t") == ([] if columns else "42P01")


@pytest.mark.parametrize("header, left", [("a,b", [(1, 2), (2, 1), (3, 4), (4, 3)]), ("b,a", [(1, 2), (3, 4)])])
def test_deletes_in_parts_go_by_the_order_of_the_key(cluster, db, tmp_path, header, left):
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (gone INT, a INT, b INT, PRIMARY KEY (b, a))")
    db.execute("ALTER TABLE t DROP gone; INSERT INTO t VALUES (1, 2), (2, 1), (3, 4), (4, 3)")
    (tmp_path / "1.csv").write_text(f"{header}\n1,2\n")
    (tmp_path / "2.csv").write_text("3,4\n")
    done = berth("load", "--url", cluster.url, "--table", "t", "--mode", "delete", tmp_path, check=False)
    assert ask(db, "SELECT a, b FROM t ORDER BY a") == left
    assert ("another order than the primary key" in done.stderr) == (header == "a,b"), done.stderr


@pytest.mark.parametrize("nulls", ["mask", "encode"])
def test_a_null_in_an_arrow_dictionary_stays_one(db, nulls):
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (a TEXT)")
    rows, sink = pa.table({"a": pa.array(["a", None, ""]).dictionary_encode(nulls)}), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as stream:
        stream.write(rows)
    with db.cursor().copy("COPY t FROM STDIN (FORMAT arrow)") as copy:
        copy.write(sink.getvalue().to_pybytes())
    assert ask(db, "SELECT a FROM t ORDER BY a") == [("",), ("a",), (None,)]


def test_submit_gives_each_column_a_key_of_its_own(cluster):
    cluster.sql("CREATE TABLE sums WITH (replicated = true) AS SELECT 100 AS paid, 7 AS owed")
    sql = "SELECT sum(paid), sum(owed), count(*) AS sum_2 FROM sums"
    done = cluster.submit({"fragments": [{"id": "answer", "sql": sql, "output": "result"}]}, "--format", "json")
    assert json.loads(done.stdout) == [{"sum": 100, "sum_3": 7, "sum_2": 1}]
