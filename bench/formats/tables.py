"""Makes the four tables of the comparison, each as a folder of sorted segments, and prints DuckDB's bytes a row.

usage: tables.py DIR

DIR has history/ and freight/ from `berth-bench generate --scale 0.05`, and tpch/ from tests/sql/tpc_export.py.
"""

import sys
from pathlib import Path

import duckdb

folder = Path(sys.argv[1])


def draw(label: int, count: int, power: int = 1) -> str:
    """In 0..count, and the higher the power the more often near 0."""
    return f"floor(pow(hash(i, {label}) % 1000003 / 1000003, {power}) * {count})::BIGINT"


def words(label: int, count: int, separator: str) -> str:
    word = lambda n: f"substr(md5({draw(label + n, 20000, 4)}::VARCHAR), 1, 3 + {n} % 6)"
    return f"concat_ws('{separator}', {', '.join(map(word, range(count)))})"


def wide() -> str:
    """A website's hits, in 100 columns: flags, small numbers, ids, labels and a few long texts."""
    columns = [f"TIMESTAMP '2026-07-01' + to_seconds({draw(0, 30 * 86400)}) AS hit_at", f"{draw(1, 100)} AS region"]
    columns += [f"(hash({draw(2 + n, 10**n * 100, 2)}) >> 1)::BIGINT AS id{n}" for n in range(6)]
    columns += [f"({draw(10 + n, 2, 1 + n * 3)})::SMALLINT AS flag{n}" for n in range(30)]
    columns += [f"({draw(50 + n, 2 ** (2 + n % 14), 1 + n % 5)})::INTEGER AS number{n}" for n in range(40)]
    columns += [f"if({draw(100 + n, 1 + n)} = 0, {words(200 + n, 1, '')}, '') AS label{n}" for n in range(18)]
    columns += [f"'https://example.com/' || {words(300 + 20 * n, 4 + 2 * n, '/')} AS url{n}" for n in range(4)]
    return f"(SELECT {', '.join(columns)} FROM range(1000000) r(i))"


# Each with its source, what it is sorted by, and how it is cut into segments.
TABLES = {
    "history": (f"'{folder}/history/orders/*.parquet'", "placed_at", "order_id % 8"),
    "freight": (f"'{folder}/freight/shipments/*.parquet'", "booked_on", "shipment_id % 400"),
    "lineitem": (f"'{folder}/tpch/lineitem.parquet'", "l_orderkey, l_linenumber", "hash(l_orderkey) % 8"),
    "wide": (wide(), "hit_at", "hash(id5) % 4"),
}
for name, (source, order, segment) in TABLES.items():
    file = folder / f"{name}.duckdb"
    file.unlink(missing_ok=True)
    connection = duckdb.connect(file, config={"threads": 4})
    numbered = f"row_number() OVER (PARTITION BY segment ORDER BY {order}) - 1 AS n"
    connection.execute(
        f"CREATE TABLE t AS SELECT {numbered}, * FROM (SELECT *, {segment} AS segment FROM {source}) ORDER BY segment, n"
    )
    connection.execute("CHECKPOINT")
    (rows,) = connection.execute("SELECT count(*) FROM t").fetchone()
    (folder / "segments" / name).mkdir(parents=True, exist_ok=True)
    for (each,) in connection.execute("SELECT DISTINCT segment FROM t").fetchall():
        query = f"SELECT * EXCLUDE (segment) FROM t WHERE segment = {each} ORDER BY n"
        connection.execute(f"COPY ({query}) TO '{folder}/segments/{name}/{each}.parquet'")
    connection.close()
    print(f"{name}: {rows} rows, {file.stat().st_size / rows:.1f} bytes each in DuckDB")
