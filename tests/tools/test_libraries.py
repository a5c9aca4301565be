"""Libraries that read and write tables, each with its default settings."""

import asyncio
import datetime
import decimal
import uuid

import adbc_driver_postgresql.dbapi
import asyncpg
import dlt
import duckdb
import duckdb_extension_postgres_scanner
import ibis
import pandas
import polars
import pyarrow
import pytest
import sqlalchemy

PORTS = [(1, "OSL", 7), (2, "RTM", 120)]
SOME_COLUMNS = "SELECT id, code, cranes FROM ports ORDER BY id"


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_pandas(url, driver):
    engine = sqlalchemy.create_engine(url.replace("postgresql:", f"postgresql+{driver}:"))
    frame = pandas.DataFrame({"n": range(10_000), "word": "a", "part": 0.5, "opens": datetime.time(9, 30)})
    frame["at"] = pandas.Timestamp("2026-01-02 03:04:05")
    for _ in range(2):
        frame.to_sql("frame", engine, if_exists="replace")
    read = pandas.read_sql_table("frame", engine, index_col="index").sort_index().rename_axis(None)
    pandas.testing.assert_frame_equal(read, frame, check_dtype=False, check_index_type=False)
    inspector = sqlalchemy.inspect(engine)
    assert inspector.get_pk_constraint("ports")["constrained_columns"] == ["id"]
    assert [index["column_names"] for index in inspector.get_indexes("frame")] == [["index"]]


@pytest.mark.parametrize("engine", ["connectorx", "adbc"])
def test_polars(url, engine):
    assert polars.read_database_uri(SOME_COLUMNS, url, engine=engine).rows() == PORTS
    frame = polars.DataFrame({"n": [1, None], "word": ["a", "ø"], "day": [datetime.date(2026, 1, 2), None]})
    for _ in range(2):
        frame.write_database("polar", url, engine="adbc", if_table_exists="replace")
    assert polars.read_database_uri("SELECT * FROM polar ORDER BY n", url, engine=engine).equals(frame)


def test_adbc(url):
    rows = pyarrow.table({"n": [1, 2], "bytes": [b"\0", None], "ns": [[1, 2], []], "part": [0.5, None]})
    with adbc_driver_postgresql.dbapi.connect(url) as db, db.cursor() as cursor:
        assert cursor.adbc_ingest("arrows", rows, mode="replace") == 2
        cursor.executemany("INSERT INTO arrows (n) VALUES ($1)", [(3,), (4,)])
        db.commit()
        cursor.execute("SELECT * FROM arrows WHERE n < $1 ORDER BY n", (3,))
        assert cursor.fetch_arrow_table().to_pylist() == rows.to_pylist()
        assert db.adbc_get_table_schema("ports").names[:2] == ["id", "code"]
        [catalog] = db.adbc_get_objects(db_schema_filter="public", table_name_filter="ports").read_all().to_pylist()
        [table] = catalog["catalog_db_schemas"][0]["db_schema_tables"]
        assert len(table["table_columns"]) == 8
        assert [key["constraint_column_names"] for key in table["table_constraints"]] == [["id"]]


def test_asyncpg(url):
    row = (uuid.uuid4(), '{"a": 1}', [1, 2], datetime.timedelta(hours=3), decimal.Decimal("1.50"))

    async def use():
        async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
            await pool.execute("CREATE TABLE asynced (id uuid, doc jsonb, ns int[], span interval, p numeric(4, 2))")
            await pool.copy_records_to_table("asynced", records=[row])
            await pool.executemany("INSERT INTO asynced VALUES ($1, $2, $3, $4, $5)", [row] * 2)
            assert list(map(tuple, await pool.fetch("SELECT * FROM asynced WHERE id = $1", row[0]))) == [row] * 3
            async with pool.acquire() as db, db.transaction(isolation="repeatable_read"):
                assert [tuple(found) async for found in db.cursor(SOME_COLUMNS)] == PORTS

    asyncio.run(use())


def test_ibis(url):
    db = ibis.connect(url)
    assert "ports" in db.list_tables()
    ports, wanted = db.table("ports"), ibis.memtable({"code": ["RTM"]})
    assert ports.join(wanted, "code").cranes.sum().execute() == 120
    for _ in range(2):
        db.create_table("deep", ports.filter(ports.depth > 20), overwrite=True)
    assert db.sql("SELECT code FROM deep").execute().code.tolist() == ["RTM"]


@pytest.mark.parametrize("disposition", ["append", "replace", "merge"])
def test_dlt(cluster, url, tmp_path, monkeypatch, disposition):
    monkeypatch.setenv("RUNTIME__DLTHUB_TELEMETRY", "false")
    destination = dlt.destinations.postgres(url)
    pipeline = dlt.pipeline(disposition, tmp_path, destination=destination, dataset_name=f"by_{disposition}")
    for rows in [[{"id": 1, "n": 1, "legs": [{"to": "OSL"}]}, {"id": 2, "n": 2}], [{"id": 1, "n": 3, "new": True}]]:
        pipeline.run(rows, table_name="calls", write_disposition=disposition, primary_key="id")
    expected = {"append": [1, 2, 3], "replace": [3], "merge": [2, 3]}[disposition]
    assert [n for (n,) in cluster.sql(f"SELECT n FROM by_{disposition}.calls ORDER BY n")] == expected


def test_duckdb(cluster, url):
    db = duckdb.connect()
    [folder] = duckdb_extension_postgres_scanner.__path__
    [extension] = db.sql(f"FROM glob('{folder}/**/*.duckdb_extension')").fetchone()
    db.sql(f"LOAD '{extension}'; ATTACH '{url}' AS berth (TYPE postgres); USE berth.public")
    assert db.sql(SOME_COLUMNS).fetchall() == PORTS
    assert db.sql("SELECT count(*), max(depth) FROM ports WHERE code = 'RTM'").fetchall() == [(1, 24)]
    db.sql("CREATE TABLE ducks AS SELECT range AS n, 'a' || range AS word FROM range(5000)")
    assert db.sql("SELECT count(*) FROM ducks").fetchall() == cluster.sql("SELECT count(*) FROM ducks") == [(5000,)]
