"""COPY from and to a place."""

import concurrent.futures
import datetime
import itertools
import threading
import uuid
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import ask, wait_until
from lakes import cluster_with_s3, failure, numbered, parquet, text

TOTAL = "SELECT count(*), sum(n) FROM "


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_with_s3(tmp_path_factory.mktemp("lake")) as cluster:
        yield cluster


@pytest.fixture
def db(cluster, db):
    """In a schema of its own."""
    cluster.proxy.reset()
    schema = "s" + uuid.uuid4().hex
    db.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
    return db


@pytest.fixture(params=["folder", "s3"])
def place(request, cluster, tmp_path):
    """Where its files lie, and its address. It does not exist yet."""
    name = uuid.uuid4().hex
    return (tmp_path / name,) * 2 if request.param == "folder" else (cluster.store.path(name), cluster.store.url(name))


def test_a_lake_that_grew_is_loaded_by_name_with_folders_and_defaults(db, place):
    folder, address = place
    parquet(folder / "region=east/old=1/a.parquet", {"ID": pa.array([1, 2], pa.int32())})
    columns = {"at": [{"city": "Oslo"}], "id": [3], "added": [None], "token": [str(uuid.UUID(int=1))]}
    parquet(folder / "region=__HIVE_DEFAULT_PARTITION__/b.parquet", columns)
    db.execute("""CREATE TABLE t (id BIGINT PRIMARY KEY, at JSONB, added VARCHAR(9) DEFAULT 'none', region TEXT,
        token UUID NOT NULL DEFAULT gen_random_uuid())""")
    assert db.execute(f"COPY t FROM '{address}' (FORMAT parquet)").statusmessage == "COPY 3"
    assert ask(db, "SELECT id, at, added, region FROM t ORDER BY id") == [
        (1, None, "none", "east"),
        (2, None, "none", "east"),
        (3, {"city": "Oslo"}, None, None),
    ]
    assert ask(db, "SELECT count(DISTINCT token) FROM t") == [(3,)]
    assert ask(db, f"COPY t FROM '{address}' (FORMAT parquet)") == "23505"
    db.execute("CREATE TABLE narrow (id INT)")
    assert 'the table has no column "at"' in failure(db, f"COPY narrow FROM '{address}' (FORMAT parquet)")
    db.execute(f"COPY narrow FROM '{address}' (FORMAT parquet, IGNORE 'at,added,token')")
    db.execute(f"COPY narrow (id) FROM '{address}' (FORMAT parquet)")
    assert ask(db, "SELECT sum(id) FROM narrow") == [(12,)]


def test_text_takes_the_types_of_the_table(db, tmp_path):
    text(tmp_path / "csv/a.csv", "N,Price,day\n1,12345678901234567.89,25/04/2026\n")
    text(tmp_path / "csv/b.csv", "2,,2026-01-02\n"), text(tmp_path / "csv/empty.csv", "")
    text(tmp_path / "a.json", '{"n": 3, "price": 0.10}\n{"N": 4}\n{"n": 5, "price": null}\n')
    db.execute("CREATE TABLE t (n INT, price NUMERIC(20, 2) DEFAULT 7, day DATE)")
    db.execute(f"COPY t FROM '{tmp_path}/csv' (FORMAT csv); COPY t FROM '{tmp_path}/a.json' (FORMAT json)")
    assert ask(db, "SELECT * FROM t ORDER BY n") == [
        (1, Decimal("12345678901234567.89"), datetime.date(2026, 4, 25)),
        (2, None, datetime.date(2026, 1, 2)),
        (3, Decimal("0.10"), None),
        (4, 7, None),
        (5, None, None),
    ]
    text(tmp_path / "csv/a.csv", "price,n,day\n1,2,\n")
    assert "give each file a header" in failure(db, f"COPY t FROM '{tmp_path}/csv' (FORMAT csv)")


def test_a_load_in_parts_is_one_commit_that_the_workers_stage(cluster, db, tmp_path):
    expected = numbered(tmp_path, 4, 300_000)
    bad = parquet(tmp_path / "last.parquet", {"n": [1, None], "word": ["a", "b"]})
    db.execute("CREATE TABLE t (n BIGINT NOT NULL, word TEXT)")
    load = f"COPY t FROM '{tmp_path}' (FORMAT parquet, PART_BYTES 1, LABEL '{tmp_path.name}')"
    assert f"23502 {bad}: row 2, column n" in failure(db, load)
    bad.unlink()
    db.execute(f"BEGIN; {load}")
    assert ask(db, TOTAL + "t") == expected
    db.execute("ROLLBACK")
    assert ask(db, TOTAL + "t") == [(0, None)]
    staged = lambda: sum(worker.metric("berth_encoded_segments_total") for worker in cluster.workers)
    before = staged()
    assert [db.execute(load).rowcount for _ in range(2)] == [1_200_000, 0]
    assert ask(db, TOTAL + "t") == expected and staged() > before
    shown = str(ask(db, "SELECT sql FROM system.queries"))
    assert f"COPY t FROM '{tmp_path}' -- 0% loaded" in shown and "% loaded: 3 of 4 files, 900000 rows" in shown


def test_bad_rows_are_set_aside_up_to_a_limit(db, tmp_path):
    csv = text(tmp_path / "a.csv", "n,word\n1,a\nx,b\n3,c,d\n4,much too long\n,e\n6,f\n")
    json = text(tmp_path / "a.json", '{"n": 10}\n{"n": \n{"n": 1e99}\n')
    columnar = parquet(tmp_path / "a.parquet", {"n": [100, 2**40], "word": ["a", "b"]})
    db.execute("CREATE TABLE t (n INT NOT NULL, word VARCHAR(3))")
    load = "COPY t FROM '{}' (FORMAT {}, REJECTS bad, REJECT_LIMIT {})".format
    assert f"more than REJECT_LIMIT 3 rows are bad: {csv}: line 3, column n" in failure(db, load(csv, "csv", 3))
    assert (ask(db, TOTAL + "t"), ask(db, "TABLE bad")) == ([(0, None)], "42P01")
    assert [db.execute(load(file, file.suffix[1:], 4)).rowcount for file in (csv, json, columnar)] == [2, 1, 1]
    assert ask(db, TOTAL + "t") == [(4, 117)]
    assert ask(db, "SELECT file, line, content FROM bad WHERE error LIKE '% ' || line || '%' ORDER BY 1, 2") == [
        (str(csv), 3, '["x","b"]'),
        (str(csv), 4, '["3","c","d"]'),
        (str(csv), 5, '["4","much too long"]'),
        (str(csv), 6, '["","e"]'),
        (str(json), 2, '{"n":'),
        (str(json), 3, '{"n": 1e99}'),
        (str(columnar), 2, '{"n":1099511627776,"word":"b"}'),
    ]


def test_a_load_resumes_after_its_last_committed_part(db, tmp_path):
    expected = numbered(tmp_path, 5, 100)
    mended = (tmp_path / "0003.parquet").read_bytes()
    text(tmp_path / "0003.parquet", mended[:-9])
    db.execute("CREATE TABLE t (n BIGINT, word TEXT)")
    load = f"COPY t FROM '{tmp_path}' (FORMAT parquet, PART_BYTES 1, RESUME loaded)"
    assert "0003.parquet" in failure(db, load)
    assert ask(db, "SELECT (SELECT count(*) FROM t), count(*) FROM loaded") == [(300, 3)]
    text(tmp_path / "0003.parquet", mended)
    assert [db.execute(load).rowcount for _ in range(2)] == [200, 0]
    assert ask(db, TOTAL + "t") == expected
    db.execute("ALTER TABLE t RENAME TO moved")
    assert "empty or has gone" in failure(db, load.replace("COPY t", "COPY moved"))
    db.execute("CREATE TABLE t (n BIGINT, word TEXT)")
    assert "empty or has gone" in failure(db, load)
    db.execute("DROP TABLE t; ALTER TABLE moved RENAME TO t")
    text(tmp_path / "0001.parquet", mended)
    assert "0001.parquet has changed since it was loaded" in failure(db, load)
    (tmp_path / "0001.parquet").rename(tmp_path / "merged.parquet")
    assert "0001.parquet has vanished since it was loaded" in failure(db, load)
    assert ask(db, f"BEGIN; {load}") == "25001"


EVERY_TYPE = """SELECT true AS b, 1::int2 AS i2, 2 AS i4, 3::int8 AS i8, 1.5::real AS r, 'NaN'::float8 AS d,
    1.25::numeric(9, 2) AS p, 'é' AS s, date '2026-01-02' AS day, timestamp '2026-01-02 03:04:05.678901' AS at,
    timestamptz '2026-01-02 03:04:05Z' AS tz, time '01:02:03' AS clock, '\\x00ff'::bytea AS raw, ARRAY[1, NULL] AS ns,
    '00000000-0000-0000-0000-000000000001'::uuid AS u, '{"a": [1]}'::jsonb AS doc, interval '-1 mon 1 us' AS span,
    ('1' || repeat('0', 50))::numeric AS huge"""


def test_every_type_is_read_by_pyarrow_and_duckdb_and_loads_back(db, place):
    folder, address = place
    db.execute(f"CREATE TABLE t AS {EVERY_TYPE}; INSERT INTO t (b) VALUES (NULL); CREATE TABLE back AS TABLE t LIMIT 0")
    assert db.execute(f"COPY t TO '{address}' (FORMAT parquet)").statusmessage == "COPY 2"
    db.execute(f"COPY back FROM '{address}' (FORMAT parquet)")
    assert ask(db, "SELECT back::text FROM back ORDER BY b") == ask(db, "SELECT t::text FROM t ORDER BY b") != "0A000"
    plain = ["b", "i2", "i4", "i8", "r", "p", "s", "day", "at", "clock", "raw", "ns", "u"]
    listed = ", ".join(f'"{name}"' for name in plain)
    expected = ask(db, f"SELECT {listed} FROM t ORDER BY b")
    assert duckdb.sql(f"SELECT {listed} FROM '{folder}/*.parquet' ORDER BY b").fetchall() == expected
    table = pq.read_table(folder).sort_by("b")
    assert [tuple(row.values()) for row in table.select(plain).to_pylist()] == expected
    assert table["tz"][0].as_py() == datetime.datetime(2026, 1, 2, 3, 4, 5, tzinfo=datetime.UTC)
    assert ask(db, f"SELECT doc->'a' FROM read_parquet('{address}') WHERE b") == [([1],)]


@pytest.mark.parametrize(
    "ending, expected",
    [
        ("ORDER BY n DESC", range(299_999, -1, -1)),
        ("ORDER BY n LIMIT 5 OFFSET 2", range(2, 7)),
        ("WHERE n < 0", []),
        ("WHERE n % 2 = 7 ORDER BY n", []),
    ],
)
@pytest.mark.parametrize("name", ["folder", "one.parquet"])
def test_an_export_keeps_its_order_in_the_names_of_its_files(db, tmp_path, ending, expected, name):
    db.execute("CREATE TABLE t WITH (buckets = 16) AS SELECT generate_series(0, 299999) AS n")
    db.execute("SET berth.always_split = on; SET berth.width = widest")
    export = f"COPY (SELECT n FROM t {ending}) TO '{tmp_path}/{name}' (FORMAT parquet)"
    assert db.execute(export).rowcount == len(expected)
    files = sorted(tmp_path.rglob("*.parquet"))
    assert files and all(file.is_file() for file in files)
    assert [n for file in files for n in pq.read_table(file)["n"].to_pylist()] == list(expected)


def test_hedges_and_a_failing_store_double_no_row(cluster, db, place):
    folder, address = place
    expected, turns = numbered(folder / "in", 6, 100_000), itertools.count()
    cluster.proxy.fault = lambda *_: {0: "throttle", 3: "cut"}.get(next(turns) % 7)
    db.execute("SET berth.hedging = always; SET berth.width = widest; CREATE TABLE t (n BIGINT, word TEXT)")
    db.execute(f"COPY t FROM '{address}/in' (FORMAT parquet)")
    db.execute(f"COPY t TO '{address}/out' (FORMAT parquet)")
    assert duckdb.sql(f"{TOTAL} '{folder}/out/**/*.parquet'").fetchall() == expected
    assert pq.read_table(folder / "out").num_rows == 600_000 and (folder / "out/_SUCCESS").exists()
    some = f"COPY (SELECT * FROM read_parquet('{address}/out') LIMIT 1234) TO '{address}/some' (FORMAT parquet)"
    assert db.execute(some).rowcount == pq.read_table(folder / "some").num_rows == 1234


def test_an_export_replaces_nothing_and_one_that_fails_leaves_nothing(db, place):
    folder, address = place
    db.execute("CREATE TABLE t WITH (buckets = 16) AS SELECT generate_series(0, 99999) AS n")
    export = "COPY (SELECT {} FROM t) TO '{}' (FORMAT parquet)".format
    assert ask(db, export("1 / (n - 99999)", address)) == "22012"
    assert ask(db, export("n, n", address)) == "42701"
    assert not [*folder.rglob("*.parquet"), *folder.rglob("_SUCCESS")]
    db.execute(export("n", address))
    for taken in address, f"{address}/part-00000.parquet":
        assert ask(db, export("-n AS n", taken)) == "58P02"
    assert ask(db, f"{TOTAL} read_parquet('{address}')") == ask(db, TOTAL + "t")


def held_at(cluster, is_awaited, statement, fault):
    """Runs the statement, and the fault while the store keeps a request of it waiting."""
    reached, released = threading.Event(), threading.Event()

    def hold(method, path):
        if is_awaited(method, path):
            reached.set(), released.wait()

    cluster.proxy.fault = hold
    with cluster.connect() as db, concurrent.futures.ThreadPoolExecutor() as pool:
        db.execute("SET berth.width = widest")
        outcome = pool.submit(ask, db, statement)
        try:
            assert reached.wait(120)
            fault()
        finally:
            released.set()
        return outcome.result()


def test_loads_and_exports_outlive_workers_and_never_half_outlive_a_coordinator(tmp_path):
    with cluster_with_s3(tmp_path) as cluster:
        store = cluster.store
        expected = numbered(store.path("in"), 8, 100_000)
        cluster.sql("CREATE TABLE t (n BIGINT, word TEXT); CREATE TABLE resumed (n BIGINT, word TEXT)")
        kill_a_worker = lambda: wait_until(lambda: [it for it in cluster.workers if it.instances()], "work")[0].kill()
        kill_the_coordinator = lambda: cluster.coordinators[0].kill()
        reads = lambda _, path: "0005.parquet" in path
        stages = lambda method, path: method == "PUT" and "_staged" in path and "begun" not in path

        load = f"COPY t FROM '{store.url('in')}' (FORMAT parquet)"
        assert held_at(cluster, reads, load.replace(")", ", PART_BYTES 1)"), kill_the_coordinator) == "lost"
        assert cluster.up().sql(TOTAL + "t") == [(0, None)]
        assert held_at(cluster, reads, load, kill_a_worker) is None
        assert cluster.up().sql(TOTAL + "t") == expected

        load = f"COPY resumed FROM '{store.url('in')}' (FORMAT parquet, PART_BYTES 1, RESUME loaded)"
        assert held_at(cluster, reads, load, kill_the_coordinator) == "lost"
        assert cluster.up().sql("SELECT count(*) FROM resumed") == [(500_000,)]
        cluster.sql(load)
        assert cluster.sql(TOTAL + "resumed") == expected

        assert held_at(cluster, stages, f"COPY t TO '{store.url('out')}' (FORMAT parquet)", kill_a_worker) is None
        assert duckdb.sql(f"{TOTAL} '{store.path('out')}/**/*.parquet'").fetchall() == expected

        export, renames = f"COPY t TO '{store.url('half')}' (FORMAT parquet)", lambda _, path: "part-00001" in path
        assert held_at(cluster.up(), renames, export, kill_the_coordinator) == "lost"
        assert not store.path("half/_SUCCESS").exists()
        with pytest.raises(duckdb.Error, match="UNFINISHED"):
            duckdb.sql(f"{TOTAL} '{store.path('half')}/*.parquet'").fetchall()
        with pytest.raises(pa.ArrowInvalid, match="UNFINISHED"):
            pq.read_table(store.path("half"))
        with cluster.up().connect() as db:
            assert "not finished" in failure(db, f"{TOTAL} read_parquet('{store.url('half')}/part-*')")
