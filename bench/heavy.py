"""Heavy queries over TPC-H's tables, beside DuckDB on the same cores. Every answer is compared with DuckDB's.

The goal is twice DuckDB's time at most, or under 100 ms. Ten million rows are to leave as Arrow in 3 s.
Scale 10 needs about 20 GB for its files. BERTH_BINARY times another build, and --dir keeps what was loaded.
"""

import json
import math
import re
import subprocess
import sys
import tempfile
import time
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa

import lab
import programs
import tpc

TABLES = {
    "tpch": ["orders", "lineitem", "part", "partsupp", "supplier"],
    "tpcds": ["store_sales", "catalog_sales", "web_sales", "item", "customer", "date_dim"],
}
BY_PRICE = "ORDER BY l_extendedprice, l_orderkey, l_linenumber"
MEDIAN = "percentile_cont(0.5) WITHIN GROUP (ORDER BY l_extendedprice::float8)"
# Half of the rows have the key 0.
HOT = "SELECT CASE WHEN l_orderkey % 2 = 0 THEN 0 ELSE l_orderkey + 1 END AS k, l_quantity, l_tax FROM lineitem"
QUERIES = {
    "self-join on other columns": """SELECT count(*), sum(a.l_quantity + b.l_tax) FROM lineitem a
        JOIN lineitem b ON a.l_partkey = b.l_partkey AND a.l_suppkey = b.l_suppkey AND a.l_shipdate = b.l_commitdate""",
    "two groups for each row": """SELECT count(*), max(n) FROM (SELECT a, b, count(*) AS n FROM (
        SELECT l_partkey AS a, l_shipdate AS b FROM lineitem UNION ALL SELECT -l_partkey, l_receiptdate FROM lineitem
        ) u GROUP BY a, b) g""",
    "distinct text": "SELECT count(DISTINCT l_comment) FROM lineitem",
    "three distinct counts": """SELECT count(DISTINCT l_partkey), count(DISTINCT l_suppkey),
        count(DISTINCT l_extendedprice) FROM lineitem""",
    "global row_number": f"""SELECT sum(n % 1000 * l_linenumber), max(n)
        FROM (SELECT l_linenumber, row_number() OVER ({BY_PRICE}) AS n FROM lineitem) t""",
    "running total": """SELECT max(s), sum(s % 1000)
        FROM (SELECT sum(l_quantity) OVER (ORDER BY l_extendedprice) AS s FROM lineitem) t""",
    "window and a join": """SELECT count(*), sum(o_totalprice) FROM orders JOIN (SELECT l_orderkey, rank() OVER (
        PARTITION BY l_partkey ORDER BY l_shipdate) AS r FROM lineitem) t ON l_orderkey = o_orderkey AND r % 7 = 0""",
    "median by few groups": f"SELECT l_returnflag, l_linestatus, {MEDIAN} FROM lineitem GROUP BY 1, 2 ORDER BY 1, 2",
    "median by many groups": f"SELECT count(*), sum(m) FROM (SELECT {MEDIAN} AS m FROM lineitem GROUP BY l_suppkey) t",
    "left join to a hot key": f"""SELECT count(*), count(h.k), sum(h.l_quantity + l.l_tax) FROM (
        SELECT l_orderkey * 4 + l_linenumber - 5 AS k, l_tax, l_comment FROM lineitem) l LEFT JOIN ({HOT}) h USING (k)""",
    "left join from a hot key": f"""SELECT count(*), count(l.k), sum(h.l_quantity + l.l_tax) FROM ({HOT}) h
        LEFT JOIN (SELECT l_orderkey * 4 + l_linenumber - 5 AS k, l_tax FROM lineitem) l USING (k)""",
    "huge offset": f"SELECT l_orderkey, l_linenumber, l_comment FROM lineitem {BY_PRICE} LIMIT 10 OFFSET {{half}}",
    "top ten of all columns": f"SELECT * FROM lineitem {BY_PRICE} LIMIT 10",
    "lookup on another column": "SELECT * FROM lineitem WHERE l_partkey = 4242 ORDER BY l_orderkey, l_linenumber",
    "ninety sums": "SELECT " + ", ".join(f"sum(l_linenumber + {n})" for n in range(90)) + " FROM lineitem",
    "groups of long text": "SELECT l_comment, count(*) AS n FROM lineitem GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10",
}
PUBLISHED = {"TPC-H 1": ("tpch", 1), "TPC-H 16": ("tpch", 16), "TPC-DS 23": ("tpcds", 23)}
EXPORTED_ROWS = 10_000_000
CHECKSUM = "SELECT count(*), sum(hash(l_orderkey, l_linenumber, l_comment)), sum(l_extendedprice::DECIMAL(15, 2)) FROM"


def is_same(expected: list[tuple], got: list[tuple]) -> bool:
    def same(a, b):
        is_inexact = isinstance(a, float | Decimal) and isinstance(b, float | Decimal) and float in (type(a), type(b))
        return math.isclose(a, b, rel_tol=1e-6) if is_inexact else a == b

    values = (zip(*rows, strict=True) for rows in zip(expected, got, strict=True))
    return len(expected) == len(got) and all(same(a, b) for row in values for a, b in row)


class Query:
    """A case. Each side's method is timed, and returns what `is_right` compares."""

    def __init__(self, sql: str):
        self.sql = sql

    def on_duckdb(self, db):
        return db.execute(self.sql).fetchall()

    def on_berth(self, connection):
        return connection.execute(self.sql).fetchall()

    def is_right(self, db, expected, got) -> bool:
        return is_same(expected, got)


class FirstRows(Query):
    """Any hundred rows of `lineitem` will do."""

    def on_duckdb(self, db):
        return db.execute(self.sql).fetchmany(100)

    def on_berth(self, connection):
        with connection.transaction():
            connection.execute(f"DECLARE c CURSOR FOR {self.sql}")
            return connection.execute("FETCH 100 FROM c").fetchall()

    def is_right(self, db, expected, got) -> bool:
        stored = db.execute("FROM lineitem WHERE l_orderkey IN (SELECT unnest(?))", [[row[0] for row in got]])
        return len(set(got)) == len(expected) and set(got) <= set(stored.fetchall())


class Export(Query):
    """Berth's rows go through psql to a file in `folder`. DuckDB's stay in its process if they are Arrow."""

    def __init__(self, sql: str, form: str, url: str, folder: Path):
        self.sql, self.form, self.url, self.file = sql, form, url, folder / "exported"

    def on_duckdb(self, db):
        if self.form == "arrow":
            return sum(batch.num_rows for batch in db.sql(self.sql).to_arrow_reader())
        db.execute(f"COPY ({self.sql}) TO '{self.file}' (FORMAT csv)")

    def on_berth(self, connection):
        copy = f"COPY ({self.sql}) TO STDOUT (FORMAT {self.form}{', HEADER' * (self.form == 'csv')})"
        subprocess.run(["psql", self.url, "-Xqo", self.file, "-c", copy], check=True)

    def is_right(self, db, expected, got) -> bool:
        if self.form == "arrow":
            db.register("exported", pa.ipc.open_stream(pa.memory_map(str(self.file))).read_all())
        source = "exported" if self.form == "arrow" else f"read_csv('{self.file}')"
        return db.execute(f"{CHECKSUM} {source}").fetchall() == db.execute(f"{CHECKSUM} ({self.sql})").fetchall()


def cases(db, folders: dict[str, Path], url: str, scratch: Path) -> dict[str, Query]:
    [(rows, last_key)] = db.execute("SELECT count(*), max(l_orderkey) FROM lineitem").fetchall()
    found = {name: Query(sql.replace("{half}", str(rows // 2))) for name, sql in QUERIES.items()}
    for name, (suite, number) in PUBLISHED.items():
        found[name] = Query(json.loads((folders[suite] / "queries.json").read_text())[number - 1])
    found["first rows of a cursor"] = FirstRows("SELECT * FROM lineitem")
    found["first rows under a limit"] = FirstRows(
        "SELECT * FROM lineitem WHERE l_comment LIKE '%bold%foxes%' LIMIT 100"
    )
    exported = f"SELECT * FROM lineitem WHERE l_orderkey <= {last_key * EXPORTED_ROWS // rows}"
    return found | {f"ten million rows as {form}": Export(exported, form, url, scratch) for form in ("arrow", "csv")}


def measure(name: str, case: Query, cluster, db, rounds: int) -> dict:
    duckdb_s, duckdb_cpu_s, expected = lab.timed(lambda: case.on_duckdb(db), rounds, time.process_time)
    with cluster.connect() as connection:
        try:
            if connection.execute("SELECT 1 FROM pg_settings WHERE name = 'berth.query_cache'").fetchall():
                connection.execute("SET berth.query_cache = off")
            berth_s, berth_cpu_s, got = lab.timed(lambda: case.on_berth(connection), rounds, cluster.cpu_s)
            is_quick = berth_s <= max(2 * duckdb_s, 3 if name.endswith("arrow") else 0.1)
            verdict = "WRONG" if not case.is_right(db, expected, got) else "met" if is_quick else "slow"
        except (psycopg.Error, subprocess.CalledProcessError) as error:
            berth_s, berth_cpu_s, verdict = math.nan, math.nan, f"FAILED {getattr(error, 'sqlstate', '')}"
    print(f"{name}: {berth_s:.2f} s, DuckDB {duckdb_s:.2f} s, {verdict}", file=sys.stderr, flush=True)
    times = {"Berth, s": berth_s, "DuckDB, s": duckdb_s, "ratio": berth_s / duckdb_s}
    return {"case": name, **times, "Berth, CPU s": berth_cpu_s, "DuckDB, CPU s": duckdb_cpu_s, "goal": verdict}


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--scale", type=float, default=10, help="of TPC-H and TPC-DS")
    parser.add_argument("--cores", type=int, default=12, help="for DuckDB, and for the workers together")
    parser.add_argument("--memory-mib", type=int, default=12 << 10, help="likewise")
    parser.add_argument("--cache", default="3GiB", help="of each worker")
    parser.add_argument("--buckets", type=int, default=256)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    workers = options.workers or 4
    limits = [
        f"threads={options.cores // workers}",
        f"memory={options.memory_mib // workers}MiB",
        f"cache={options.cache}",
    ]
    folders = {suite: tpc.generated(suite, options.scale) for suite in TABLES}
    with tempfile.TemporaryDirectory(dir=programs.WORK) as scratch, lab.cluster(options, workers, 1, limits) as cluster:
        config = {"threads": options.cores, "memory_limit": f"{options.memory_mib}MiB"}
        db = duckdb.connect(Path(scratch) / "tables.duckdb", config=config)
        for suite, tables in TABLES.items():
            tpc.load(cluster, db, suite, [folders[suite] / f"{table}.parquet" for table in tables], options.buckets)
        every = cases(db, folders, cluster.coordinators[0].url, Path(scratch))
        chosen = {name: case for name, case in every.items() if re.search(options.only, name)}
        rows = [measure(name, case, cluster, db, options.rounds) for name, case in chosen.items()]
    lab.report(options.out, "heavy", rows)
    if any(row["goal"] not in ("met", "slow") for row in rows):
        sys.exit("a query failed, or gave a wrong answer")
