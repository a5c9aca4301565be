import pandas as pd
import pytest
import sqlalchemy as sa


@pytest.fixture(scope="module")
def engine(cluster):
    engine = sa.create_engine(sa.make_url(cluster.url).set(drivername="postgresql+psycopg"))
    yield engine
    engine.dispose()


def test_reflection(engine, db):
    db.execute("CREATE TABLE ports (id INTEGER NOT NULL, fee DECIMAL(9,2), opened TIMESTAMPTZ) WITH (buckets = 4)")
    inspector = sa.inspect(engine)
    assert "public" in inspector.get_schema_names()
    assert "ports" in inspector.get_table_names()
    assert "workers" in inspector.get_view_names("system")
    assert not inspector.has_table("absent")
    ports = sa.Table("ports", sa.MetaData(), autoload_with=engine)
    assert [(column.name, column.type.compile(engine.dialect), column.nullable) for column in ports.columns] == [
        ("id", "INTEGER", False),
        ("fee", "NUMERIC(9, 2)", True),
        ("opened", "TIMESTAMP WITH TIME ZONE", True),
    ]
    with engine.begin() as connection:
        connection.execute(ports.insert(), [{"id": n, "fee": n / 4} for n in range(5)])
    with engine.connect() as connection:
        total = sa.select(sa.func.sum(ports.c.fee)).where(ports.c.id.in_([1, 2, 3]))
        assert connection.scalar(total) == 1.5


def test_pandas_writes_replaces_appends_and_reads(engine):
    frame = pd.DataFrame(
        {
            "id": range(250),
            "Weight": [n / 8 if n % 7 else None for n in range(250)],
            "name": [f"box {n}" for n in range(250)],
            "full": [n % 2 == 0 for n in range(250)],
            "seen": pd.date_range("2026-01-01", periods=250, freq="h", unit="us"),
        }
    )
    frame[:3].to_sql("boxes", engine, index=False)
    frame[:100].to_sql("boxes", engine, index=False, if_exists="replace")
    frame[100:].to_sql("boxes", engine, index=False, if_exists="append", method="multi")
    pd.testing.assert_frame_equal(pd.read_sql_table("boxes", engine).sort_values("id", ignore_index=True), frame)
    with engine.connect().execution_options(stream_results=True) as connection:
        pieces = list(pd.read_sql("SELECT * FROM boxes ORDER BY id", connection, chunksize=100))
    assert [len(piece) for piece in pieces] == [100, 100, 50]
    pd.testing.assert_frame_equal(pd.concat(pieces, ignore_index=True), frame)
