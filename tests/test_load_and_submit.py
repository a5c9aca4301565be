"""`berth load` and `berth submit`."""

import datetime
import decimal
import json
import os

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import berth

ROWS = 100_000


@pytest.fixture
def table(db):
    db.execute("CREATE TABLE t (id INTEGER NOT NULL, word TEXT, price DECIMAL(9,2), day DATE) WITH (buckets = 16)")
    yield "t"
    db.execute("DROP TABLE t")


@pytest.fixture
def good(tmp_path):
    """Many row groups, with the columns in another order than the table's, and one of them a dictionary."""
    rows = {
        "word": pa.array([f"w{n % 7}" for n in range(ROWS)]).dictionary_encode(),
        "day": [datetime.date(2026, 1, 1 + n % 28) for n in range(ROWS)],
        "price": [decimal.Decimal("1.25")] * ROWS,
        "id": range(ROWS),
    }
    pq.write_table(pa.table(rows), tmp_path / "good.parquet", row_group_size=3000)
    return tmp_path / "good.parquet"


def test_parquet_and_csv_files_load_together(cluster, table, good, tmp_path):
    (tmp_path / "named.csv").write_text('WORD,id,day,price\n"a,\nb",-1,2026-02-03,2.50\n')
    (tmp_path / "bare.csv").write_text('-2,"",,\n-3,,0.01,\n')
    said = cluster.load(table, good, tmp_path / "named.csv", good, tmp_path / "bare.csv").stdout
    assert "200,003 rows" in said
    assert cluster.sql(
        "SELECT count(*), count(DISTINCT id), count(DISTINCT word), sum(price) FROM t WHERE id >= 0"
    ) == [(2 * ROWS, ROWS, 7, 250_000)]
    assert cluster.sql("SELECT * FROM t WHERE id < 0 ORDER BY id DESC") == [
        (-1, "a,\nb", decimal.Decimal("2.50"), datetime.date(2026, 2, 3)),
        (-2, "", None, None),
        (-3, None, decimal.Decimal("0.01"), None),
    ]


def parquet_of(**columns):
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(columns), sink)
    return sink.getvalue().to_pybytes()


BAD_FILES = {
    "truncated.parquet": lambda good: good[: len(good) // 2],
    "zeroed.parquet": lambda good: good[:100_000] + bytes(50_000) + good[150_000:],
    "empty.parquet": lambda _: b"",
    "mistyped.parquet": lambda _: parquet_of(id=["seven"]),
    "overflow.parquet": lambda _: parquet_of(id=[2**40]),
    "null.parquet": lambda _: parquet_of(id=[1, None]),
    "stranger.parquet": lambda _: parquet_of(id=[1], colour=["red"]),
    "truncated.csv": lambda _: b"1,a,1.00,2026-01-01\n2,b",
    "mistyped.csv": lambda _: b"1,a,1.00,yesterday noon\n",
    "overflow.csv": lambda _: b"1,a,12345678901.00,2026-01-01\n",
    "binary.csv": lambda good: good,
}


@pytest.mark.parametrize("name", BAD_FILES)
def test_one_bad_file_is_named_and_nothing_is_committed(cluster, table, good, tmp_path, name):
    (tmp_path / name).write_bytes(BAD_FILES[name](good.read_bytes()))
    failed = cluster.load(table, good, tmp_path / name, check=False)
    assert failed.returncode == 1 and "Nothing was loaded" in failed.stderr and "XX000" not in failed.stderr
    assert failed.stderr.count(name) == 1
    assert cluster.sql("SELECT count(*) FROM t") == [(0,)]


def test_a_parquet_file_with_a_bad_time_is_named_once(cluster, db, tmp_path):
    db.execute("CREATE TABLE departures (id INTEGER PRIMARY KEY, at TIME)")
    (tmp_path / "late.parquet").write_bytes(parquet_of(id=[1], at=pa.array([10**12], pa.time64("us"))))
    failed = cluster.load("departures", tmp_path / "late.parquet", check=False)
    assert "22008" in failed.stderr and failed.stderr.count("late.parquet") == 1


def test_load_says_what_is_missing(cluster, table, good, tmp_path):
    assert "absent.csv" in cluster.load(table, tmp_path / "absent.csv", check=False).stderr
    assert "42P01" in cluster.load("absent", good, check=False).stderr


def test_the_password_can_stay_off_the_command_line(cluster, table, good):
    before, password, after = cluster.url.replace("@", ":", 1).split(":", 3)[1:]
    url = f"postgres:{before}@{after}"
    assert berth("load", "--url", url, "--table", table, good, env={}, check=False).returncode == 1
    berth("load", "--url", url, "--table", table, good, env=os.environ | {"PGPASSWORD": password})


PLAN = {
    "fragments": [
        {
            "id": "rows",
            "sql": "SELECT id, word, price, id > 1 AS big FROM t WHERE word IS DISTINCT FROM 'it''s'",
            "output": "gather",
        },
        {"id": "answer", "sql": "SELECT * FROM fragment.rows ORDER BY id", "output": "result"},
    ]
}


def test_submit_prints_each_format(cluster, table):
    cluster.sql(
        """INSERT INTO t (id, word, price) VALUES (1, '7', 1.50), (2, '', NULL), (3, 'a"b', 2), (4, 'it''s', 0)"""
    )
    assert cluster.submit(PLAN, "--format", "csv").stdout == 'id,word,price,big\n1,7,1.50,f\n2,"",,t\n3,"a""b",2.00,t\n'
    assert json.loads(cluster.submit(PLAN, "--format", "json").stdout) == [
        {"id": 1, "word": "7", "price": 1.5, "big": False},
        {"id": 2, "word": "", "price": None, "big": True},
        {"id": 3, "word": 'a"b', "price": 2, "big": True},
    ]
    assert 'a"b' in cluster.submit(PLAN).stdout
    explained = cluster.submit(PLAN, "--explain").stdout
    assert "instance" in explained and 'a"b' not in explained


def test_submit_says_what_is_wrong_with_a_plan(cluster):
    broken = berth("submit", "--url", cluster.url, "-", input='{"fragments": [', check=False)
    assert broken.returncode == 1 and "line 1" in broken.stderr
    orphan = cluster.submit({"fragments": PLAN["fragments"][1:]}, check=False)
    assert orphan.returncode == 1 and "answer" in orphan.stderr and not orphan.stdout


def test_an_interval_goes_back_in_as_it_came_out_in_arrow(db):
    db.execute("CREATE TABLE spans (k INT, span INTERVAL); INSERT INTO spans VALUES (1, '1 mon -2 days 3 hours')")
    with db.cursor().copy("COPY spans TO STDOUT (FORMAT arrow)") as copy:
        stream = b"".join(map(bytes, copy))
    with db.cursor().copy("COPY spans FROM STDIN (FORMAT arrow)") as copy:
        copy.write(stream)
    assert db.execute("SELECT span::text FROM spans").fetchall() == [("1 mon -2 days +03:00:00",)] * 2
