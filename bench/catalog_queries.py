"""Milliseconds that tools' queries of the catalog take beside 50 and 5,000 tables of 40 columns. Each answer is checked."""

import statistics
import subprocess
import time
from collections.abc import Callable
from functools import partial

import psycopg

import lab

COLUMNS = 40
TABLES_AT_ONCE = 50
# As JDBC's getColumns sends it.
GET_COLUMNS = """SELECT * FROM (
    SELECT n.nspname, c.relname, a.attname, a.atttypid, a.attnotnull OR (t.typtype = 'd' AND t.typnotnull) AS attnotnull,
        row_number() OVER (PARTITION BY a.attrelid ORDER BY a.attnum) AS attnum,
        pg_catalog.pg_get_expr(def.adbin, def.adrelid) AS adsrc, dsc.description
    FROM pg_catalog.pg_namespace n JOIN pg_catalog.pg_class c ON c.relnamespace = n.oid
    JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid JOIN pg_catalog.pg_type t ON a.atttypid = t.oid
    LEFT JOIN pg_catalog.pg_attrdef def ON a.attrelid = def.adrelid AND a.attnum = def.adnum
    LEFT JOIN pg_catalog.pg_description dsc ON c.oid = dsc.objoid AND a.attnum = dsc.objsubid
    LEFT JOIN pg_catalog.pg_class dc ON dc.oid = dsc.classoid AND dc.relname = 'pg_class'
    WHERE c.relkind IN ('r', 'p', 'v', 'f', 'm') AND a.attnum > 0 AND NOT a.attisdropped AND n.nspname LIKE 'public'
        AND c.relname LIKE 't_7') c WHERE true AND attname LIKE '%' ORDER BY nspname, c.relname, attnum"""


def median_ms(ask: Callable[[], None], runs: int) -> float:
    times = []
    for _ in range(runs + 1):
        began = time.monotonic()
        ask()
        times.append(time.monotonic() - began)
    return 1000 * statistics.median(times[1:])


def measure(url: str, tables: int, runs: int) -> dict[str, float]:
    def query(sql: str, rows: int) -> None:
        assert len(db.execute(sql, prepare=False).fetchall()) == rows, sql

    def describe() -> None:
        assert "t_7_pkey" in subprocess.check_output(["psql", "-X", url, "-c", r"\d t_7"], text=True)

    asked: dict[str, Callable[[], None]] = {
        "current_database()": partial(query, "SELECT current_database()", 1),
        "a table's columns": partial(
            query, "SELECT * FROM information_schema.columns WHERE table_name = 't_7'", COLUMNS
        ),
        "getColumns": partial(query, GET_COLUMNS, COLUMNS),
        r"psql -c \d": describe,
        "all tables' names": partial(query, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'", tables),
    }
    with psycopg.connect(url, autocommit=True) as db:
        return {name: median_ms(ask, runs) for name, ask in asked.items()}


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--tables", type=int, nargs="+", default=[50, 5000])
    parser.add_argument("--runs", type=int, default=9)
    options, made = parser.parse_args(), 0
    columns = ", ".join(f"c{number} TEXT" for number in range(1, COLUMNS))
    with lab.cluster(options, workers=3, coordinators=1) as cluster:
        for tables in options.tables:
            for first in range(made, tables, TABLES_AT_ONCE):
                names = (f"t_{number}" for number in range(first, min(first + TABLES_AT_ONCE, tables)))
                layout = f"(id INT PRIMARY KEY, {columns}) WITH (buckets = 1)"
                cluster.sql("; ".join(f"CREATE TABLE {name} {layout}" for name in names))
            made = tables
            for name, milliseconds in measure(cluster.coordinators[0].url, tables, options.runs).items():
                print(f"{tables:>6} tables  {name:<20} {milliseconds:8.1f} ms", flush=True)
