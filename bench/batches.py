"""Rows a second in a driver's batches of changes by key, with a commit after each batch, through psycopg and JDBC.
The counts and the table are checked after each."""

import os
import random
import subprocess
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

import psycopg

import lab

HERE = Path(__file__).parent
Runs = list[tuple[object, ...]]
STATEMENTS = {
    "upsert": """INSERT INTO fed (n, note, price, id) VALUES (%s, %s, %s, %s)
        ON CONFLICT (id) DO UPDATE SET n = excluded.n, note = excluded.note, price = excluded.price""",
    "update": "UPDATE fed SET n = %s, note = %s, price = %s WHERE id = %s",
    "increment": "UPDATE fed SET n = n + %s, note = %s, price = %s WHERE id = %s",
    "delete": "DELETE FROM fed WHERE id = %s",
}


def by_psycopg(url: str, sql: str, runs: Runs, size: int) -> tuple[float, int]:
    with psycopg.connect(url) as db:
        began, cursor, rows = time.monotonic(), db.cursor(), 0
        for first in range(0, len(runs), size):
            cursor.executemany(sql, runs[first : first + size])
            rows += cursor.rowcount
            db.commit()
        return time.monotonic() - began, rows


def by_jdbc(url: str, sql: str, runs: Runs, size: int) -> tuple[float, int]:
    parts = {"password": ""} | psycopg.conninfo.conninfo_to_dict(url)
    address = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}".format(**parts)
    java = ["java", "-cp", str(HERE.parent / ".venv/jdbc/postgresql.jar"), str(HERE / "Batches.java")]
    seconds, rows = subprocess.check_output(
        [*java, sql.replace("%s", "?"), str(size)],
        input="\n".join(" ".join(map(str, run)) for run in runs),
        env=os.environ | {"JDBC_URL": address},
        text=True,
    ).split()
    return float(seconds), int(rows)


def measure(
    url: str, driver: Callable[[str, str, Runs, int], tuple[float, int]], ids: list[int], loaded: int, size: int
) -> dict[str, float]:
    rates, expected = {}, dict.fromkeys(range(loaded), 0)
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE fed (id BIGINT PRIMARY KEY, n BIGINT, note TEXT, price NUMERIC(12, 2))")
        db.execute(f"INSERT INTO fed SELECT i, 0, 'note' || i, 1 FROM generate_series(0, {loaded - 1}) i")
        for name, sql in STATEMENTS.items():
            runs: Runs = [(at % 1000, f"note{at}", Decimal(at).scaleb(-2), id) for at, id in enumerate(ids)]
            seconds, rows = driver(url, sql, [run[-sql.count("%s") :] for run in runs], size)
            for at, id in enumerate(ids):
                if name == "delete":
                    expected.pop(id, None)
                else:
                    expected[id] = at % 1000 + (expected[id] if name == "increment" else 0)
            assert rows == len(set(ids) if name == "delete" else ids)
            assert db.execute("SELECT count(*), sum(n) FROM fed").fetchone() == (len(expected), sum(expected.values()))
            rates[name] = len(ids) / seconds
        db.execute("DROP TABLE fed")
    return rates


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--loaded", type=int, default=1_000_000, help="rows")
    parser.add_argument("--runs", type=int, default=50_000, help="of each statement")
    parser.add_argument("--batch", type=int, default=5000, help="runs")
    parser.add_argument("--postgres", help="the URL of a database in which to measure PostgreSQL too")
    options, draw, rows = parser.parse_args(), random.Random(1), []
    spreads = {
        "even": [draw.randrange(options.loaded) for _ in range(options.runs)],
        "Zipf": [int(options.loaded ** draw.random()) * 7919 % options.loaded for _ in range(options.runs)],
    }
    with lab.cluster(options, workers=3, coordinators=1, settings=["threads=2"]) as cluster:
        engines = {"Berth": cluster.coordinators[0].url} | (
            {"PostgreSQL": options.postgres} if options.postgres else {}
        )
        for spread, ids in spreads.items():
            for driver, run in ("psycopg", by_psycopg), ("JDBC", by_jdbc):
                for engine, url in engines.items():
                    rates = measure(url, run, ids, options.loaded, options.batch)
                    rows.append({"keys": spread, "driver": driver, "engine": engine} | rates)
    lab.report(options.out, "batches", rows)
