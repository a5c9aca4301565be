"""read_parquet, read_csv and read_json, on a folder and on S3."""

import datetime
import gzip
import itertools
import uuid
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest

from cluster import ask
from lakes import cluster_with_s3, failure, numbered, parquet, text

pytestmark = pytest.mark.usefixtures("proxy")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("BERTH_RESULT_CACHE", "64MiB")
        with cluster_with_s3(tmp_path_factory.mktemp("lake"), workers=3) as cluster:
            yield cluster


@pytest.fixture
def proxy(cluster):
    cluster.proxy.reset()
    return cluster.proxy


@pytest.fixture(params=["folder", "s3"])
def place(request, cluster, tmp_path):
    """Where to write files, and the address by which Berth reads them."""
    name = uuid.uuid4().hex
    return (tmp_path, tmp_path) if request.param == "folder" else (cluster.store.path(name), cluster.store.url(name))


def scanned(cluster, db, sql):
    """The rows, and how many the workers read for them."""
    count = lambda: sum(worker.metric("berth_scanned_rows_total") for worker in cluster.workers)
    before, rows = count(), db.execute(sql).fetchall()
    return rows, count() - before


@pytest.fixture(scope="module")
def sales(cluster, tmp_path_factory):
    """Hive's folders and a table, in Berth and in DuckDB."""
    folder, reference = tmp_path_factory.mktemp("sales"), duckdb.connect()
    reference.execute(f"""COPY (SELECT n, n % 97 AS shop, nullif(n % 11, 0) AS units, md5(n::text) AS code,
        ['east', 'west', 'a/b c', NULL][n % 4 + 1] AS region, 2020 + n // 100000 AS year FROM range(400000) t(n))
        TO '{folder}' (FORMAT parquet, PARTITION_BY (region, year), ROW_GROUP_SIZE 5000)""")
    shops = "CREATE TABLE shops AS SELECT n AS shop, n % 5 AS chain FROM generate_series(50, 150) g(n)"
    cluster.sql(shops), reference.execute(shops)
    return f"read_parquet('{folder}/**/*.parquet')", reference


@pytest.mark.parametrize(
    "settings", ["", "SET berth.always_split = on; SET berth.join = shuffle; SET berth.hedging = always"]
)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM {f}",
        "SELECT region, year, count(*), sum(units), count(DISTINCT shop), max(code) FROM {f} GROUP BY 1, 2",
        "SELECT chain, sum(n) FROM {f} s JOIN shops USING (shop) WHERE year >= 2022 GROUP BY 1",
        "SELECT shops.shop, count(n) FROM shops FULL JOIN {f} s USING (shop) GROUP BY 1",
        "SELECT count(*), sum(a.units) FROM {f} a JOIN {f} b ON a.n = b.n + 1 WHERE b.region = 'east'",
        "SELECT shop FROM shops WHERE NOT EXISTS (SELECT 1 FROM {f} s WHERE s.shop = shops.shop AND units = 3)",
        "SELECT shop, (SELECT max(n) FROM {f} s WHERE s.shop < shops.shop - 45 AND n < 999) FROM shops",
        "SELECT shop, count(*) FROM (SELECT shop FROM {f} UNION ALL SELECT shop FROM {f} WHERE year = 2020"
        " UNION ALL SELECT n % 7 FROM {f} GROUP BY n UNION ALL SELECT shop FROM shops) u GROUP BY 1",
        "WITH s AS (SELECT * FROM {f} WHERE n < 999) SELECT a.code, b.region FROM s a JOIN s b ON a.n = 2 * b.n",
        "SELECT n, rank() OVER (PARTITION BY shop ORDER BY code) FROM {f} WHERE n % 100 = 0",
        "SELECT * FROM {f} WHERE region IS NULL ORDER BY code LIMIT 7 OFFSET 3",
        "SELECT n FROM {f} WHERE region IN ('a/b c', 'west') AND (year = 2021 OR n < 50)",
        "SELECT count(*), max(n) FROM {f} WHERE year = 1999",
        "SELECT count(*) FROM (SELECT * FROM {f} LIMIT 123456) l",
    ],
)
def test_answers_are_those_of_duckdb(db, sales, query, settings):
    query = query.format(f=sales[0])
    db.execute(settings)
    assert sorted(db.execute(query).fetchall(), key=key) == sorted(sales[1].execute(query).fetchall(), key=key)


def key(row):
    return [(value is None, value or 0) if not isinstance(value, str) else (2, value) for value in row]


def test_folders_and_row_groups_are_skipped(cluster, db, sales):
    query = f"SELECT count(*) FROM {sales[0]} WHERE region IN ('a/b c', 'west', 'x', 'y', 'z') AND year > 2022"
    assert scanned(cluster, db, query) == ([(50_000,)], 50_000)
    assert "reads 2 of 16 files" in str(ask(db, "EXPLAIN " + query))
    rows, read = scanned(cluster, db, f"SELECT count(*) FROM {sales[0]} WHERE n BETWEEN 150000 AND 150009")
    assert rows == [(10,)] and read <= 50_000


def test_only_the_wanted_columns_are_fetched(cluster, db, proxy):
    numbers = pa.arange(0, 200_000)
    columns = {"n": numbers, "wide": [f"{n:0200}" for n in range(200_000)]}
    file = parquet(cluster.store.path("wide.parquet"), columns, compression="none", row_group_size=100_000)
    read = f"FROM read_parquet('{cluster.store.url('wide.parquet')}')"
    assert ask(db, f"SELECT sum(n) {read}") == [(sum(range(200_000)),)]
    assert sum(size for *_, size in proxy.requests) < file.stat().st_size / 8
    assert ask(db, f"SELECT count(*) {read} WHERE wide::numeric = n") == [(200_000,)]


def test_files_whose_columns_differ_are_united_by_name(db, place):
    folder, address = place
    parquet(folder / "1.parquet", {"id": pa.array([1], pa.int32()), "p": [Decimal("1.5")], "gone": ["x"], "f": [1]})
    parquet(folder / "2.parquet", {"ID": [2**40], "p": [Decimal("10.25")], "f": [0.5], "late": [None]})
    parquet(folder / "3.parquet", {"late": [datetime.date(2026, 1, 2)]})
    text(folder / "_SUCCESS", "")
    assert ask(db, f"SELECT * FROM read_parquet('{address}') ORDER BY id") == [
        (1, Decimal("1.50"), "x", 1.0, None),
        (2**40, Decimal("10.25"), None, 0.5, None),
        (None, None, None, None, datetime.date(2026, 1, 2)),
    ]
    parquet(folder / "4.parquet", {"id": ["seven"], "f": [2**53 + 1]})
    assert "4.parquet: column id is of type text" in failure(db, f"SELECT 1 FROM read_parquet('{address}')")
    read = f"FROM read_parquet('{address}', types => 'id text')"
    assert ask(db, f"SELECT min(id), max(id) {read} WHERE id > '0'") == [("1", "seven")]
    assert "9007199254740993 is no double" in failure(db, f"SELECT f {read}")


def test_structs_and_maps_are_jsonb(db, tmp_path):
    tags = pa.array([[("k", 1)], None], pa.map_(pa.string(), pa.int64()))
    parquet(tmp_path / "a.parquet", {"at": [{"city": "Oslo"}, {"city": "Bergen"}], "tags": tags, "ns": [[1, None], []]})
    query = f"SELECT at, tags, ns, ns[1] + 1 FROM read_parquet('{tmp_path}') WHERE at->>'city' = 'Oslo'"
    assert ask(db, query) == [({"city": "Oslo"}, {"k": 1}, [1, None], 2)]


def test_csv_is_read_as_it_was_saved(db, place):
    folder, address = place
    text(folder / "a.csv", "\ufeffid;zip;day;price\r\n1;0150;03.04.2026;2,5\r\n2;7010;25.04.2026;\r\n")
    text(folder / "b.csv.gz", gzip.compress(b'price,id,note\n7,3,"two\nlines"\n'))
    assert ask(db, f"SELECT * FROM read_csv('{address}') ORDER BY id") == [
        (1, "0150", datetime.date(2026, 4, 3), 2.5, None),
        (2, "7010", datetime.date(2026, 4, 25), None, None),
        (3, None, None, 7.0, "two\nlines"),
    ]
    text(folder / "c.txt", "é|NA|1.10\n".encode("cp1252"))
    options = "header => false, delimiter = '|', encoding := 'windows-1252', null => 'NA', types => 'column3 numeric'"
    assert ask(db, f"SELECT * FROM read_csv('{address}/*.txt', {options})") == [("é", None, Decimal("1.10"))]


def test_json_lines_have_all_their_keys(db, place):
    folder, address = place
    text(folder / "day=2026-01-02/v=1.10/a.json", '{"n": 1, "doc": {"a": [1]}}\n\n{"n": 2.5, "word": "x"}\n')
    day = datetime.date(2026, 1, 2)
    assert ask(db, f"SELECT * FROM read_json('{address}')") == [
        (1.0, {"a": [1]}, None, day, "1.10"),
        (2.5, None, "x", day, "1.10"),
    ]


def test_a_guessed_type_changes_and_drops_nothing_that_comes_later(db, tmp_path):
    filler = "x" * 1000
    csv = text(tmp_path / "a.csv", "zip,filler\n" + f"7010,{filler}\n" * 17_000 + "0150,y\n")
    assert "line 17002, column zip: 0150 does not fit" in failure(db, f"SELECT min(zip) FROM read_csv('{csv}')")
    assert ask(db, f"SELECT min(zip) FROM read_csv('{csv}', types => 'zip text')") == [("0150",)]
    json = text(tmp_path / "a.json", f'{{"n": 1, "filler": "{filler}"}}\n' * 17_000 + '{"late": 5}\n')
    assert "line 17001 has the key late" in failure(db, f"CREATE TABLE late AS SELECT * FROM read_json('{json}')")
    assert ask(db, f"SELECT sum(n), sum(late) FROM read_json('{json}', types => 'late int')") == [(17_000, 5)]


def test_mistakes_are_named(db, place):
    folder, address = place
    whole = parquet(folder / "good/a.parquet", {"n": range(1000)}).read_bytes()
    text(folder / "cut.parquet", whole[:-20]), text(folder / "ragged.csv", "a,b\n1,2\n3,4\n5,6,7\n")
    text(folder / "delta/_delta_log/0.json", "{}"), text(folder / "delta/a.parquet", whole)
    for call, expected in {
        "read_parquet('{}/absent')": "58P01",
        "read_parquet('{}/good/*.orc')": "58P01 there are no files in",
        "read_parquet('{}/cut.parquet')": "cut.parquet: it is cut short",
        "read_csv('{}/good')": "it is Parquet",
        "read_csv('{}/ragged.csv')": "line 4 has 3 fields",
        "read_json('{}/ragged.csv')": "line 1 is no JSON object",
        "read_parquet('{}/delta/*.parquet')": "is a table of Delta Lake",
        "read_csv('{}/ragged.csv', delim => ';')": "22023 files have no option delim",
        "read_csv('{}/ragged.csv', dates => 'soon')": "22023",
        "read_parquet('{}' || '/good')": "0A000",
        "read_parquet('good')": "22023",
    }.items():
        assert expected in failure(db, "SELECT * FROM " + call.format(address))
    for kind in "VIEW", "MATERIALIZED VIEW":
        assert ask(db, f"CREATE {kind} v AS SELECT count(*) FROM read_parquet('{address}/good')") == "0A000"


def test_nothing_that_is_kept_gives_the_rows_of_earlier_files(db, place, sales):
    folder, address = place
    db.execute("SET berth.always_cache = on")
    query = f"SELECT sum(f.n * shop) FROM shops JOIN read_parquet('{address}') f USING (shop) WHERE chain >= %s"
    for n in range(1, 8):
        parquet(folder / "a.parquet", {"shop": [100], "n": [n]})
        for _ in range(3):
            assert db.execute(query, [0], prepare=True).fetchall() == [(100 * n,)]
    parquet(folder / "b.parquet", {"shop": [50], "n": [1]})
    assert db.execute(query, [0], prepare=True).fetchall() == [(750,)]


@pytest.mark.parametrize("fate, expected", [("changed", "58030"), ("vanished", "58P01")])
def test_a_file_that_changes_or_vanishes_under_a_query_is_an_error(db, place, fate, expected):
    folder, address = place
    numbered(folder, 60, 60_000, compression="none", use_dictionary=False)
    db.execute(f"SET berth.wave_bytes = 1000; BEGIN; DECLARE c CURSOR FOR SELECT * FROM read_parquet('{address}')")
    last = folder / "0059.parquet"
    last.unlink() if fate == "vanished" else parquet(last, {"n": [1], "word": ["other"]})
    error = failure(db, "MOVE ALL IN c")
    assert error.startswith(expected) and "0059.parquet" in error and fate in error


def test_the_markers_of_empty_folders_are_no_files(cluster, db):
    """This server cannot keep a key's last slash, which Berth's S3 library drops anyway."""
    expected = numbered(cluster.store.path("marked/year=2025"), 1, 3)
    for marker in ("year=2026", "rate=1.5", "old", "v1.0_$folder$"):
        text(cluster.store.path("marked") / marker, "")
    assert ask(db, f"SELECT count(*), sum(n) FROM read_parquet('{cluster.store.url('marked')}')") == expected


def test_a_long_listing_is_read_whole_through_throttling_and_cuts(cluster, db, proxy):
    expected, turns = numbered(cluster.store.path("many"), 1100, 3), itertools.count()
    proxy.fault = lambda *_: {0: "throttle", 1: "cut"}.get(next(turns) % 23)
    assert ask(db, f"SELECT count(*), sum(n) FROM read_parquet('{cluster.store.url('many')}')") == expected
    proxy.fault = lambda _, path: "cut" if "continuation-token" in path else None
    assert ask(db, f"SELECT count(*), sum(n) FROM read_parquet('{cluster.store.url('many')}')") == expected
    assert any("continuation-token" in path for _, path, _ in proxy.requests)
