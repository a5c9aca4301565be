"""However rows are cut into files and folders, COPY, the read_ functions and `berth load` agree, or name the cause."""

import datetime
import functools
import json
import random
import re
from decimal import Decimal

import psycopg
import pytest

from cluster import ask, berth
from lakes import failure, parquet, text

WAYS = ["COPY", "query", "berth load"]
APRIL_3, APRIL_25 = datetime.date(2024, 4, 3), datetime.date(2024, 4, 25)
HALF_PAST_NINE = datetime.datetime(2024, 3, 14, 9, 30, tzinfo=datetime.UTC)
FROM_GREENWICH = [
    "Thu Mar 14 2024 10:30:00 GMT+0100",
    "Thu Mar 14 04:30:00 UTC-0500 2024",
    "2024-03-14 11:30:00 UTC+02:00",
    "2024-03-14T15:00:00gmt+5:30",
    "14/03/2024 1:30 AM GMT-8",
    "2024-03-14 08:30 Etc/GMT+1",
    "2024-03-14 09:30 GMT",
    "2024-03-14 10:30:00 CET+0100",
    "14-Mar-2024 05:30:00 EDT-04:00",
    "2024-03-14T15:00:00IST+05:30",
    "2024-03-14 5:30AM-04:00",
    "2024-03-14 05:30 America/New_York-0400",
]


@pytest.fixture
def read(cluster, db, tmp_path):
    return functools.partial(read_into, cluster, db, tmp_path)


def read_into(cluster, db, folder, way, columns, files, **options):
    """Reads files into a table in one of the `WAYS`. Gives its rows in order, or the error's message."""
    for name, content in files.items():
        (text if isinstance(content, str) else parquet)(folder / name, content)
    kind = name.rpartition(".")[2]
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns}) WITH (buckets = 1)")
    error = None
    try:
        if way == "COPY":
            given = "".join(f", {name} '{value}'" for name, value in options.items())
            db.execute(f"COPY t FROM '{folder}' (FORMAT {kind}{given})")
        elif way == "query":
            given = "".join(f", {name} => '{value}'" for name, value in (options | {"types": columns}).items())
            found = db.execute(f"SELECT * FROM read_{kind}('{folder}'{given})")
            assert len({column.name.lower() for column in found.description}) == len(found.description)
            names = [column.name.lower().replace(" ", "_") for column in found.description]
            return sorted(
                tuple(only_value(row, names, column.split()[0]) for column in columns.split(", ")) for row in found
            )
        else:
            flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
            done = berth("load", "--url", cluster.url, "--table", "t", *flags, folder, check=False)
            error = done.stderr if done.returncode else None
    except psycopg.Error as refusal:
        error = refusal.diag.message_primary
    rows = db.execute("SELECT * FROM t ORDER BY 1", prepare=False).fetchall()
    assert not (error and rows)
    return error.replace(str(folder), "") if error else rows


def only_value(row, names, name):
    """A query has a column for each spacing of a name."""
    [value] = [value for own, value in zip(names, row) if own == name and value is not None] or [None]
    return value


def lines(*objects):
    return "".join(json.dumps(it) + "\n" for it in objects)


def cut_at_random(draw):
    """Rows, files that have them, the words of the refusal if those cannot be read, and the options that they need."""
    kind, order = draw.choice(["csv", "csv", "json", "parquet"]), draw.choice(["%d-%m-%Y", "%m-%d-%Y", "%Y-%m-%d"])
    delimiter, mark = draw.choice([",.", "\t.", "\t,", ";,"]) if kind == "csv" else ",."
    days = [datetime.date(2024, 4, day) for day in (1, 2, 3, 5, 25)]
    amounts = [Decimal(it) for it in ("1.234", "7.125", "3", "2.5")]
    rows = [(n, draw.choice(["Oslo", "Malmö"]), draw.choice(amounts), draw.choice(days)) for n in range(9)]
    # Between tabs, only a number that shows the comma makes 1,234 a number at all.
    rows[-1] = (*rows[-1][:2], amounts[-1], rows[-1][3])
    names, of_folders = ["id", "port_name", "beløp", "day"], draw.sample([1, 3], draw.randrange(3))
    parts, files, headers = {}, {}, set()
    for row in draw.sample(rows, len(rows)):
        values = [row[0], row[1], str(row[2]).replace(".", mark), row[3].strftime(order)]
        folder = "".join(f"{names[at]}={values[at]}/" for at in of_folders)
        parts.setdefault(f"{folder}{draw.randrange(3)}.{kind}", []).append(values)
    for path, part in parts.items():
        own = [at for at in range(4) if at not in of_folders]
        header = draw.choices(["in order", "reversed", "none"], [6, 1, kind == "csv"])[0]
        own, spell = own[:: -1 if header == "reversed" else 1], draw.choice([str, str.upper, str.title])
        spelt = [spell(names[at]).replace("_", draw.choice("_ ")) for at in own]
        part = [[values[at] for at in own] for values in part]
        headers.add(header)
        if kind == "csv":
            part = part if header == "none" else [spelt, *part]
            files[path] = "".join(delimiter.join(map(str, line)) + "\n" for line in part) + draw.choice(["", "\n"])
        else:
            objects = [dict(zip(spelt, values)) for values in part]
            files[path] = lines(*objects) if kind == "json" else dict(zip(spelt, map(list, zip(*part))))
    doubts = {way: [] for way in WAYS}
    cut = [[rows[values[0]] for values in part] for part in parts.values()]
    options = {}
    if order != "%Y-%m-%d" and any(all(row[3].day < 13 for row in it) for it in ([rows] if 3 in of_folders else cut)):
        options["dates"] = order.lower().replace("%", "").replace("-", "")
    if mark == "," and any({3} < {3, *(row[2] for row in it)} <= set(amounts[:3]) for it in cut):
        options["decimal_mark"] = "comma"
    for way in WAYS:
        doubts[way] += ["header"] * ("none" in headers and ("reversed" in headers or way == "query"))
    doubts["berth load"] += ["only in the name of its folder"] * bool(of_folders)
    return rows, files, doubts, options, "none" in headers and mark == ","


@pytest.mark.parametrize("seed", [*range(60), 149, 206])
def test_rows_that_are_cut_at_random(read, seed):
    rows, files, doubts, options, may_have_two_delimiters = cut_at_random(random.Random(seed))
    for way in WAYS:
        columns = "id INT, port_name TEXT, beløp NUMERIC, day DATE"
        got = read(way, columns, files, **options)
        if may_have_two_delimiters and "may divide its fields" in got:
            continue
        if doubts[way]:
            assert isinstance(got, str) and any(words in got.lower() for words in doubts[way]), (way, files)
        else:
            assert got == rows, (way, files)
            assert not options or re.search(r"may be (\d|a fraction)", read(way, columns, files)), (way, files)


def each(*names):
    return dict.fromkeys(names, "n,x\n1,5\n")


FILLER = "0\t7\n" * 30_000
MANY = {f"z{at}.csv": "n\tx\n" for at in range(200)}
AGREED = {
    "a mark that only another file shows": (
        "NUMERIC",
        {"1.csv": "n\tx\n1\t1.234\n", "2.csv": "n\tx\n2\t2,5\n"},
        "only some of the files show decimal commas",
    ),
    "files that differ in their marks, but leave no doubt": (
        "FLOAT8",
        {"1.csv": "n;x\n1;1,5\n", "2.csv": "n,x\n2,2.5\n"},
        [1.5, 2.5],
    ),
    "files that differ in their marks": ("FLOAT8", {"1.csv": "n;x\n1;1,5\n", "2.csv": "n,x\n2,1.234\n"}, [1.5, 1.234]),
    "a comma past what is looked at, beside a fraction": (
        "FLOAT8",
        MANY | {"1.csv": "n\tx\n1\t1.234\n", "2.csv": f"n\tx\n{FILLER}2\t2,5\n"},
        "only some of the files show decimal commas",
    ),
    "a comma past what is looked at": (
        "FLOAT8",
        MANY | {"1.csv": f"n\tx\n{FILLER}1\t1.234\n", "2.csv": f"n\tx\n{FILLER}2\t2,5\n3\t1.234\n"},
        "only some of the files show decimal commas",
    ),
    "files that differ in their orders": (
        "DATE",
        {"1.csv": "n,x\n1,25/04/2024\n2,03/04/2024\n", "2.csv": "n,x\n3,04/25/2024\n4,03/04/2024\n"},
        [APRIL_25, APRIL_3, APRIL_25, datetime.date(2024, 3, 4)],
    ),
    "an order that only another folder shows": (
        "DATE",
        {"x=25-04-2024/1.csv": "n,x\n2,2024-04-25\n", "x=03-04-2024/1.csv": "n,x\n1,03/04/2024\n"},
        "may be 2024-04-03 or 2024-03-04",
    ),
    "an order that a later batch shows": (
        "DATE",
        {"1.parquet": {"n": range(40_001), "x": ["03/04/2024"] * 40_000 + ["25/04/2024"]}},
        [APRIL_3] * 40_000 + [APRIL_25],
    ),
    "an order over many batches": (
        "DATE",
        {"1.parquet": {"n": range(40_001), "x": ["25/04/2024"] + ["03/04/2024"] * 40_000}},
        [APRIL_25] + [APRIL_3] * 40_000,
    ),
    "a stray date that begins a batch": (
        "DATE",
        {"1.parquet": {"n": range(32_770), "x": ["25/04/2024"] * 32_768 + ["04/25/2024", "03/04/2024"]}},
        "04/25/2024 is not written as",
    ),
    "dates in an array of JSON": (
        "DATE[]",
        {"1.json": lines({"n": 1, "x": ["03/04/2024", None, "25/04/2024"]})},
        [[APRIL_3, None, APRIL_25]],
    ),
    "dates in an array of CSV": ("DATE[]", {"1.csv": 'n,x\n1,"{03/04/2024,25/04/2024}"\n'}, [[APRIL_3, APRIL_25]]),
    "dates in a list of Parquet": ("DATE[]", {"1.parquet": {"n": [1], "x": [["03/04/2024"]]}}, "may be"),
    "keys in two cases": ("INT", {"1.json": lines({"n": 1, "x": 1}, {"N": 2, "X": 2})}, [1, 2]),
    "an hour after a dash": (
        "TIMESTAMP",
        {"1.csv": "n,x\n1,2024-04-03 - 10 PM\n2,2024-04-03 - 2200\n3,2024-04-03- 22:00\n4,2024-04-03 -10 PM\n"},
        [datetime.datetime(2024, 4, 3, 22)] * 4,
    ),
    **{
        f"offsets after GMT in {name}": ("TIMESTAMPTZ", {name: content}, [HALF_PAST_NINE] * len(FROM_GREENWICH))
        for name, content in {
            "1.csv": "n,x\n" + "".join(f"{n},{x}\n" for n, x in enumerate(FROM_GREENWICH, 1)),
            "1.json": lines(*({"n": n, "x": x} for n, x in enumerate(FROM_GREENWICH, 1))),
            "1.parquet": {"n": range(1, len(FROM_GREENWICH) + 1), "x": FROM_GREENWICH},
        }.items()
    },
    "a zone that may be of POSIX": ("TIMESTAMPTZ", {"1.csv": "n,x\n1,2024-03-14 10:30 CET-1\n"}, "west as in posix"),
    "a date of seven digits": ("DATE", {"1.csv": "n,x\n1,1240403\n"}, "a century or a day of the year"),
    "a day of Excel": ("DATE", {"1.csv": "n,x\n1,45376.125\n"}, "count of days or seconds"),
    "a day of Excel with a comma": ("DATE", {"1.csv": "n;x\n1;45376,125\n"}, "count of days or seconds"),
    "seconds with an offset": ("TIMESTAMP", {"1.csv": "n,x\n1,1709251201 +0100\n"}, "count of days or seconds"),
    "seconds since 1970": ("TIMESTAMP", {"1.csv": "n,x\n1,1709251201\n"}, "count of days or seconds"),
    "a header in the file that sorts last": ("TEXT", {"a-2.csv": "1,2\n", "a.csv": "x,n\n3,4\n"}, "each file a header"),
    "a header after others": (
        "TEXT",
        {"0.csv": "", "1.csv": "n,x\n1,2\n", "2.csv": "x,n\n3,4\n", "3.csv": "5,6\n"},
        "each file a header",
    ),
    "a total above a note": ("INT", {"1.csv": "n,x\n1,2\nTotal,2\nSource: the port,\n"}, "line 3 looks like the sum"),
    "codes in an unnamed field": ("INT", {"1.csv": ",n,x\n0150,1,2\n"}, "has no name"),
    "folders and files that were set aside": (
        "INT",
        {name: "n,x\n1,5\n" for name in ["y=1/m=1/a.csv", "_old_y=1/a.csv", "y=1/_v=1.csv", "y=2/_old_m=1/a.csv"]},
        [5],
    ),
    "a folder that may have been set aside": ("INT", each("y=1/a.csv", "y=2/_old_m=1/a.csv"), "or have been set aside"),
    "a file beside hidden folders": ("INT", each("_y=1/a.csv", "a.csv"), "or have been set aside"),
    "hidden folders of two columns": ("INT", each("_y=1/a.csv", "_copy=1/a.csv"), "or have been set aside"),
    "a hidden folder that was set aside": ("INT", each("_y=1/a.csv", "_old_y=1/a.csv", "__y=1/a.csv"), [5]),
    "hidden folders that became finer": ("INT", each("_y=1/a.csv", "_y=2/_m=1/a.csv"), [5, 5]),
    "folders of a column that begins with _": ("INT", {"_y=1/a.csv": "n,x\n1,5\n", "_y=2/a.csv": "n,x\n2,6\n"}, [5, 6]),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("name", AGREED)
def test_all_ways_agree(read, name, way):
    kind, files, expected = AGREED[name]
    got = read(way, f"n INT, x {kind}", files)
    if isinstance(expected, str):
        assert ("header" if way == "query" and "header" in expected else expected) in str(got)[:999].lower()
    else:
        assert not isinstance(got, str) and [x for _, x in got] == expected, str(got)[:999]


@pytest.mark.parametrize("way", WAYS)
def test_an_order_is_searched_for_past_the_starts_of_the_files(read, way):
    files = MANY | {"2.csv": "n\tx\n" + "1\t03/04/2024\n" * 9000 + "2\t25/04/2024\n"}
    assert set(read(way, "n INT, x DATE", files)) == {(1, APRIL_3), (2, APRIL_25)}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("ending", ["\r\n", " \r\n\r\n", ",\r\n", "Grand total,3\r\n"])
def test_a_total_is_the_last_row_whatever_is_left_out_after_it(read, way, ending):
    files = {"a.csv": "port,n\r\nSum,9\r\n\r\nOslo,1\r\nRome,2\r\nTotal,3\r\n" + ending}
    assert "line 6 looks like the sum" in read(way, "port TEXT, n INT", files)
    rows = read(way, "port TEXT, n INT", files, total_rows="skip", empty_rows="skip")
    assert rows == [("Oslo", 1), ("Rome", 2), ("Sum", 9)]


@pytest.mark.parametrize("way", ["COPY", "berth load"])
@pytest.mark.parametrize(
    "files",
    [
        {"a.parquet": {"ID": [1], "CARD_NUMBER": ["x"]}},
        {"a.csv": "Id,Card Number\n1,x\n"},
        {"a.json": lines({"Id": 1, "Card_Number": "x"})},
        {"card_number=x/a.csv": "id\n1\n"},
    ],
    ids=["Parquet", "CSV", "JSON", "folder"],
)
def test_a_column_is_ignored_however_it_is_spelt(read, way, files):
    assert read(way, "id INT, card_number TEXT", files, ignore="card_number") == [(1, None)]


@pytest.mark.parametrize("way", WAYS)
def test_a_name_that_stands_beside_an_ignored_one_is_another(read, way):
    files = {"a.json": lines({"id": 1}), "b.json": lines({"id": 2}, {"id": 3, "ID": 0, "_id": 0})}
    assert read(way, "id INT", files, ignore="ID,_id") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("way", ["COPY", "query"])
@pytest.mark.parametrize("name, content", [("a.csv", "n\n1\n"), ("a.json", '{"n": 1}'), ("a.parquet", {"n": [1]})])
def test_a_folders_date_is_read_as_a_files_is(read, way, name, content):
    files = {f"day=03-04-2024/{name}": content}
    assert read(way, "n INT, day DATE", files, dates="dmy") == [(1, APRIL_3)]
    assert "may be 2024-04-03 or 2024-03-04" in read(way, "n INT, day DATE", files)


@pytest.mark.parametrize("way", ["COPY", "query"])
def test_a_folder_without_a_value_is_null_for_json_too(read, way):
    assert read(way, "n INT, x INT", {"x=/a.json": '{"n": 1}'}) == [(1, None)]


def test_folders_are_skipped_by_the_dates_that_they_give(db, tmp_path):
    (
        parquet(tmp_path / "day=03-04-2024/a.parquet", {"n": [1]}),
        parquet(tmp_path / "day=25-04-2024/a.parquet", {"n": [2]}),
    )
    query = f"SELECT n FROM read_parquet('{tmp_path}', types => 'day date') WHERE day = '2024-04-03'"
    assert ask(db, query) == [(1,)] and "reads 1 of 2 files" in str(ask(db, "EXPLAIN " + query))


@pytest.mark.parametrize("place", ["Year=2026/a.parquet", "*/*.parquet", "**/*.parquet", "Year=2026/a.json"])
def test_berth_load_stores_no_null_for_a_folders_column(cluster, db, tmp_path, place):
    parquet(tmp_path / "Year=2026/a.parquet", {"n": [5]})
    text(tmp_path / "Year=2026/a.json", lines({"n": 1, "year": 2026}, {"n": 2}))
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (n INT, year INT)")
    done = berth("load", "--url", cluster.url, "--table", "t", tmp_path / place, check=False)
    assert "only in the name of its folder" in done.stderr and ask(db, "TABLE t") == []


@pytest.mark.parametrize("way", ["COPY", "berth load"])
def test_labels_in_an_unnamed_field_are_not_taken_for_row_numbers(read, way):
    columns, years = "n INT, label TEXT", {"a.csv": ",n\n2025,1\n2024,2\n"}
    assert "may be row numbers or the column label" in read(way, columns, years)
    assert read(way, columns, years, ignore="column1") == [(1, None), (2, None)]
    assert read(way, columns, {"a.csv": ",n\n0,1\n1,2\n"}) == [(1, None), (2, None)]


@pytest.mark.parametrize("way", WAYS)
def test_a_stream_of_spark_has_only_the_files_that_it_committed(read, way, tmp_path):
    part = "p=1/part-00000-6f1c2a90-3b7e-4d55-9c08-1e2f3a4b5c6{}.c000.snappy.parquet".format
    log = lambda *numbers: "v1\n" + lines(*({"path": f"file:///moved/{part(n)}", "action": "add"} for n in numbers))
    text(tmp_path / "_spark_metadata/9.compact", log(1, 2)), text(tmp_path / "_spark_metadata/10", log(4))
    assert read(way, "n INT", {part(n): {"n": [n]} for n in range(1, 6)}) == [(1,), (2,), (4,)]


def test_copy_tells_what_it_leaves_out(db, tmp_path):
    path, notices = text(tmp_path / "a.csv", "Calls in April\n,a,b\n0,1,2\n"), []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(f"CREATE TEMP TABLE calls (a INT, b INT); COPY calls FROM '{path}' (FORMAT csv)")
    assert len(notices) == 2 and "row numbers" in notices[0] and "is a title" in notices[1]


def test_a_query_tells_what_it_leaves_out(db, tmp_path):
    path, notices = text(tmp_path / "a.csv", ",a,b\n2025,1,2\n"), []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    assert ask(db, f"SELECT * FROM read_csv('{path}')") == [(1, 2)]
    assert len(notices) == 1 and "row numbers" in notices[0]


def test_header_match_is_checked(db, tmp_path):
    db.execute("CREATE TEMP TABLE paid (payer TEXT, payee TEXT)")
    load = f"COPY paid FROM '{tmp_path}' (FORMAT csv, HEADER MATCH)"
    for content in "to,from\na,b\n", "payee,payer\na,b\n", "payer\na\n":
        text(tmp_path / "a.csv", content)
        assert "HEADER MATCH" in failure(db, load)
    text(tmp_path / "a.csv", "payer,payee\na,b\n")
    assert db.execute(load).rowcount == 1


@pytest.mark.parametrize("ending", ["_a1", "-rc1", " East", "2", " Q1"])
def test_a_name_that_begins_with_a_date_stays_text(db, tmp_path, ending):
    name = "2024-03-01" + ending
    text(tmp_path / f"x={name}/a.csv", f"y\n{name}\n"), text(tmp_path / f"x={name}/a.json", lines({"y": name}))
    for kind in "csv", "json":
        assert ask(db, f"SELECT x, y FROM read_{kind}('{tmp_path}/*/a.{kind}')") == [(name, name)]


def test_utf16_that_ends_inside_a_character_is_refused(db, tmp_path):
    path = text(tmp_path / "a.csv", "n,port\n1,Oslo".encode("utf-16")[:-1])
    assert "cut short" in failure(db, f"SELECT * FROM read_csv('{path}')")
