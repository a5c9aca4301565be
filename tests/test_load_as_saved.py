"""Files as people and other programs save them load as a clean one does, or are refused with the option that settles it."""

import datetime

import duckdb
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import test_load_fidelity
from cluster import ask, berth
from test_load_fidelity import parquet

load = test_load_fidelity.load

COLUMNS = "id BIGINT, port_name TEXT, price FLOAT8, day DATE, paid BOOL"
CLEAN = "id,port_name,price,day,paid\n1,Malmö,1234.5,2024-04-03,true\n2,Oslo,,2024-04-25,false\n"
ROWS = [(1, "Malmö", 1234.5, datetime.date(2024, 4, 3), True), (2, "Oslo", None, datetime.date(2024, 4, 25), False)]
LINES = CLEAN.splitlines()
DAY_FIRST = CLEAN.replace("2024-04-03", "03/04/2024").replace("2024-04-25", "25/04/2024")

ALIKE = {
    "semicolons": (CLEAN.replace(",", ";"),),
    "tabs": (CLEAN.replace(",", "\t"),),
    "tabs by name": (CLEAN.replace(",", "\t"), "--delimiter", r"\t"),
    "decimal commas": (CLEAN.replace(",", ";").replace("1234.5", "1.234,5"),),
    "thousands": (CLEAN.replace("1234.5", '"1,234.50"'),),
    "spaces after commas": (CLEAN.replace(",", ", ").replace("Oslo", '"Oslo"'),),
    "Python's booleans": (CLEAN.replace("true", "True").replace("false", "FALSE"),),
    "a header in words": (CLEAN.replace("port_name", "Port Name"),),
    "all quoted": ("".join('"' + line.replace(",", '","') + '"\r\n' for line in LINES),),
    "single quotes": ("".join("'" + line.replace(",", "','") + "'\n" for line in LINES), "--quote", "'"),
    "a comma at each end": (CLEAN.replace("\n", ",\n"),),
    "pandas' index": ("".join(f"{index},{line}\n" for index, line in zip(["", 0, 7], LINES, strict=True)),),
    "blank lines": ("\n" + CLEAN.replace("\n", "\n\n"),),
    "empty rows": (CLEAN + ",,,,\n", "--empty-rows", "skip"),
    "a total": (CLEAN + "Total,,1234.5,,\n", "--total-rows", "skip"),
    "a title": ("Calls in April,,,,\n\n" + CLEAN,),
    "lines to skip": ('Calls, "as of" May\n' + CLEAN, "--skip", "1"),
    "a column to leave out": (CLEAN.replace("\n", ",note\n"), "--ignore", "note"),
    "days first, as a later line shows": (DAY_FIRST,),
    "short years": (DAY_FIRST.replace("2024", "24"), "--dates", "dmy"),
    "a word for NULL": (CLEAN.replace(",,", ",NA,"), "--null", "NA"),
    "UTF-16": (CLEAN.encode("utf-16"),),
    "Windows-1252": (CLEAN.encode("cp1252"), "--encoding", "windows-1252"),
}


def as_bytes(data):
    return data if isinstance(data, bytes) else data.encode()


@pytest.mark.parametrize("columns", [COLUMNS, None], ids=["existing", "made"])
@pytest.mark.parametrize("name", ALIKE)
def test_it_loads_as_the_clean_file_does(load, db, name, columns):
    data, *flags = ALIKE[name]
    done = load(columns, {"1.csv": as_bytes(data)}, *flags)
    assert done.returncode == 0, done.stderr
    assert ask(db, "SELECT * FROM t ORDER BY 1") == ROWS
    assert ('"price" double precision, "day" date, "paid" boolean)' in done.stdout) == (not columns)


UNSETTLED = {
    "Spark's quotes": (CLEAN.replace("Oslo", r'"the \"Oslo\" fjord"'), "--escape"),
    "a quote that is never closed": (CLEAN.replace("Oslo", '"Oslo'), "line 3: a quote is never closed"),
    "dates with two readings": (DAY_FIRST.replace("25/", "05/"), "may be 2024-04-03 or 2024-03-04: give --dates"),
    "dates in two orders": (DAY_FIRST.replace("03/04", "04/30"), "line 3, column day"),
    "a number with two readings": (CLEAN.replace(",", ";").replace("1234.5", "1.234"), "--decimal-mark"),
    "a word for NULL": (CLEAN.replace(",,", ",NA,"), "--null 'NA'"),
    "Windows-1252": (CLEAN.encode("cp1252"), "line 2: it is not UTF-8: give its --encoding"),
    "UTF-16 with no mark": (CLEAN.encode("utf-16-le"), "--encoding utf-16le"),
    "an empty row": (CLEAN + ",,,,\n", "line 4 is an empty row: give --empty-rows"),
    "a total": (CLEAN + "Total,,1234.5,,\n", "line 4 looks like the sum of other rows: give --total-rows"),
    "a title with a comma": ("Calls, May\n" + CLEAN, "--skip"),
    "the header again": (CLEAN + CLEAN, "line 4 repeats the header"),
    "files that were joined": (("\ufeff" + CLEAN) * 2, "line 4 begins with a byte order mark"),
    "a decimal comma in another column": (
        CLEAN.replace(",", "\t").replace("1234.5", "1.234").replace("Oslo", "2,50"),
        "--decimal-mark",
    ),
    "a value with no name": (CLEAN.replace("\n", ",\n").replace("false,", "false,x"), "field 6, which has no name"),
    "a workbook": (b"PK\x03\x04\x14\x00", "a workbook"),
}


@pytest.mark.parametrize("columns", [COLUMNS, None], ids=["existing", "made"])
@pytest.mark.parametrize("name", UNSETTLED)
def test_it_is_refused_with_what_settles_it(load, db, name, columns):
    data, words = UNSETTLED[name]
    done = load(columns, {"1.csv": as_bytes(data)})
    assert done.returncode == 1 and words in done.stderr, done.stderr
    assert ask(db, "SELECT * FROM t") == ([] if columns else "42P01")


def with_metadata(metadata, **columns):
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(columns, metadata=metadata), sink)
    return sink.getvalue().to_pybytes()


SPARK = {"org.apache.spark.version": "3.5.1", "org.apache.spark.legacyDateTime": ""}
JULIAN_YEAR_1 = -719164
OLD_TIME = pa.array([JULIAN_YEAR_1 * 86400000 + 1000], pa.timestamp("ms"))
MONTHS = pandas.DataFrame({"a": pandas.period_range("2024-02", periods=1, freq="M")})
NUMBERED = pandas.DataFrame({"price": [1.5, 2.5]}, index=pandas.RangeIndex(1, 3, name="id"))

VALUES = {
    "inch marks": ("a TEXT, b INT", b'5" hose,1\nrope,2\n8" hose,3\n', ['5" hose', '8" hose', "rope"]),
    "inner quotes": ("a TEXT", b'a\n"\\"A\\" \\\\"\nQuay "N" Ltd\n', ['"A" \\', 'Quay "N" Ltd'], "--escape", "\\"),
    "line breaks at a value's ends": ("n INT, a TEXT", b'n,a\n1,"\nx, y\n"\n2,"\n"\n3,","\n', ["\n", "\nx, y\n", ","]),
    "six digits whose order a later line shows": ("a DATE", b"a\n030424\n311299\n", ["1999-12-31", "2024-04-03"]),
    "codes of six digits": (None, b"a\n030424\n", ["030424"], "--dates=dmy"),
    "a decimal comma between tabs": ("n INT, a FLOAT8", b"n\ta\n1\t1,2\n", ["1.2"]),
    "lists between tabs": (None, b"n\ta\n1\t1,2\n2\t1,2,3\n", ["1,2", "1,2,3"]),
    "no quoting": ("a TEXT", b'a\n"A" class\n', ['"A" class'], "--quote", "none"),
    "a line like COPY's end": ("a TEXT", b"\\.\nx\\N\n", ["\\.", "x\\N"]),
    "whole numbers with a point": ("a INT", b"a\n2.0\n", ["2"]),
    "JSON with a mark and days first": ("a DATE", '{"a": "3.4.2024"}'.encode("utf-16"), ["2024-04-03"], "--dates=dmy"),
    "a dash before the time": (None, b"a\n25/04/2024 - 10:30\n2024-04-25 - 10:30\n", ["2024-04-25 10:30:00"] * 2),
    "pandas' named index": (None, NUMBERED.rename_axis("a").to_parquet(index=True), ["1", "2"]),
    "text as dates": ("a DATE", parquet(a=["03/04/2024"]), ["2024-04-03"], "--dates=dmy"),
    "a struct": (None, parquet(a=[{"x": float("nan"), "y": None}, None]), ['{"x": "NaN", "y": null}', None]),
    "a map": ("a JSONB", parquet(a=pa.array([[("k", 1)]], pa.map_(pa.string(), pa.int8()))), ['{"k": 1}']),
    "a struct that is left out": ("a INT", parquet(b=[{"x": 1}], a=[2]), ["2"], "--ignore", "b"),
    "lists that are empty": (None, parquet(a=[[]]), ["{}"]),
    "fixed bytes": (None, parquet(a=pa.array([b"ab"], pa.binary(2))), ["\\x6162"]),
    "pandas' index": ("a INT", pandas.DataFrame({"a": [5, 6, 7]}, index=[0, 3, 2]).to_parquet(), ["5", "6", "7"]),
    "pandas' months": (None, MONTHS.to_parquet(), ["2024-02-01"]),
    "Spark's dates": (None, with_metadata(SPARK, a=pa.array([JULIAN_YEAR_1], pa.date32())), ["0001-01-01"]),
    "Spark's times": (
        None,
        with_metadata(SPARK | {"org.apache.spark.timeZone": "UTC"}, a=OLD_TIME),
        ["0001-01-01 00:00:01"],
    ),
}


@pytest.mark.parametrize("name", VALUES)
def test_values_are_those_that_were_meant(load, db, name):
    columns, data, values, *flags = VALUES[name]
    done = load(columns, {"1.jsonl" if name.startswith("JSON") else "1": data}, *flags)
    assert done.returncode == 0, done.stderr
    assert [a for (a,) in ask(db, "SELECT a::text FROM t ORDER BY 1")] == values


@pytest.mark.parametrize(
    "columns, data, words",
    [
        ("port_code TEXT, port_name TEXT", b"Code,Name\nOSL,Oslo\n", "--header"),
        ("a TEXT, b TEXT", b"1;2,5\n3;4,5\n", "--delimiter"),
        ("a INT, b TEXT", b'a,b\n\n1,"x\ny"\nz,z\n', "line 5, column a"),
        (None, with_metadata(SPARK, a=OLD_TIME), "legacy calendar"),
        (None, NUMBERED.to_parquet(), "index=True, or give --ignore id"),
    ],
    ids=["header", "delimiter", "line", "calendar", "range"],
)
def test_other_refusals_name_their_cause(load, columns, data, words):
    assert words in load(columns, {"1": data}).stderr


DITTOS = b'id,a\n1,Oslo\n2,"\n3,"\n'
TEXTS = "id TEXT, a TEXT, b TEXT, c TEXT"
#: The columns, the file, and the values of `a` with each option that settles it.
TWO_READINGS = {
    "six digits": (
        "a DATE",
        b"a\n030424\n",
        {"--dates=dmy": ["2024-04-03"], "--dates=mdy": ["2024-03-04"], "--dates=ymd": ["2003-04-24"]},
    ),
    "six digits and a time": ("a TIMESTAMP", b"a\n030424 10:30\n", {"--dates=dmy": ["2024-04-03 10:30:00"]}),
    "a month's name": ("a DATE", b"a\n24-Apr-03\n", {"--dates=ymd": ["2024-04-03"], "--dates=dmy": ["2003-04-24"]}),
    "rare separators": ("a DATE", b"a\n03 / 04 / 2024\n03_04_2024\n#3/4/2024#\n", {"--dates=dmy": ["2024-04-03"] * 3}),
    "a comma between tabs": (
        None,
        b"id\ta\n1\t1,2\n2\t3\n",
        {"--decimal-mark=comma": ["1.2", "3"], "--decimal-mark=point": ["1,2", "3"]},
    ),
    "ditto marks": ("id INT, a TEXT", DITTOS, {"--quote=none": ['"', '"', "Oslo"], '--quote="': ["\n3,", "Oslo"]}),
    "ditto marks between tabs": (None, DITTOS.replace(b",", b"\t"), {"--quote=none": ['"', '"', "Oslo"]}),
    "ditto marks first": (None, b'a,n\r\nx,1\r\n",2\r\ny,3\r\n",4\r\n', {"--quote=none": ['"', '"', "x", "y"]}),
    "rows of ditto marks": (TEXTS, b'id,a,b,c\n1,x,y,z\n2,",","\n3,",","\n', {"--quote=none": ['"', '"', "x"]}),
    "a ditto mark and an inch mark": (None, b'id,a\n1,5"\n2,"\n3,8"\n', {"--quote=none": ['"', '5"', '8"']}),
}


@pytest.mark.parametrize("name", TWO_READINGS)
def test_only_an_option_chooses_between_two_readings(load, db, name):
    columns, data, readings = TWO_READINGS[name]
    refused = load(columns, {"1.csv": data})
    assert ask(db, "SELECT * FROM t") == ([] if columns else "42P01")
    for option, values in readings.items():
        assert refused.returncode == 1 and f"give {option.split('=')[0]}" in refused.stderr, refused.stderr
        done = load(columns, {"1.csv": data}, option)
        assert done.returncode == 0, done.stderr
        assert [a for (a,) in ask(db, "SELECT a::text FROM t ORDER BY 1")] == values


def test_intervals_and_json_keep_their_types(load, db, tmp_path):
    duckdb.sql(
        f"""COPY (SELECT INTERVAL '14 months 2 days 3 s' AS i, '{{"k": 1}}'::JSON AS j) TO '{tmp_path}/1.parquet'"""
    )
    assert load(None, {}).returncode == 0
    assert ask(db, "SELECT i::text, j ->> 'k' FROM t") == [("1 year 2 mons 2 days 00:00:03", "1")]


@pytest.mark.parametrize("log, name", [("_delta_log/0.json", "Delta"), ("metadata/v1.metadata.json", "Iceberg")])
def test_a_table_with_a_log_is_refused_by_name(cluster, s3, log, name):
    for key in log, "data/1.parquet":
        s3.path(f"lake/{key}").parent.mkdir(parents=True)
        s3.path(f"lake/{key}").write_bytes(parquet(a=[1]))
    for key in "lake", "lake/data", "lake/data/1.parquet":
        for address in s3.path(key), s3.url(key):
            command = ["load", "--url", cluster.url, "--table", "lake", "--create", address]
            assert f"lake is a table of {name}" in berth(*command, check=False).stderr


def test_a_label_of_another_table_is_an_error(cluster, tmp_path):
    cluster.sql("CREATE TABLE first (id INT); CREATE TABLE second (id INT)")
    (tmp_path / "1.csv").write_text("1\n")
    done = [cluster.load(table, "--label", "hour", tmp_path, check=False) for table in ("first", "second", "first")]
    assert [each.returncode for each in done] == [0, 1, 0] and "a label of its own" in done[1].stderr
    assert cluster.sql("SELECT (SELECT count(*) FROM first), (SELECT count(*) FROM second)") == [(1, 0)]
