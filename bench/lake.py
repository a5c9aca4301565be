"""Moves a lake of Hive's folders in and out: a query in place, a load, a change of layout under a feed, and an export.

In each step workers and a coordinator are killed, and the statement is sent again if it fails. After each, a digest of all
rows must equal DuckDB's of the files. With --interfaces it instead times each way of reading files, without faults."""

import argparse
import base64
import contextlib
import itertools
import json
import os
import random
import signal
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
import psycopg
from adbc_driver_flightsql import dbapi as flight

import lab
import programs
from programs import Cluster

ROW_BYTES = 58
ROWS = """SELECT n AS id, floor(pow(hash(n) % 1000000 / 1e6, 4) * 100000)::bigint AS customer,
    DATE '2022-01-01' + (n * 1460 // {rows})::int AS day, (hash(n, 1) % 1000000 / 100)::decimal(12, 2) AS amount,
    'port ' || hash(n, 2) % 300 AS port, md5(n::text) AS reference, 2022 + n * 4 // {rows} AS year FROM range({rows}) t(n)"""
COLUMNS = "id BIGINT, customer BIGINT, day DATE, amount NUMERIC(12, 2), port TEXT, reference TEXT, year INTEGER"
# Each column is weighed by its row's id, so that values in the wrong rows show too.
DIGEST = """SELECT count(*), sum(id), sum(id % 97 * customer), sum(id % 89 * (day - DATE '2022-01-01')),
    sum(id % 83 * amount), sum(id % 79 * length(port)), sum(id % 73 * ascii(reference)), sum(id % 71 * year)
    FROM {} WHERE id >= 0"""
TRIES_MAX = 5


def digest(source: str) -> list[tuple[Any, ...]]:
    """By DuckDB."""
    return duckdb.execute(DIGEST.format(source)).fetchall()


def write_lake(folder: Path, rows: int, kind: str = "parquet") -> list[tuple[Any, ...]]:
    """Returns its digest."""
    folder.mkdir()
    # Text is read by one core for each file.
    split = ", FILE_SIZE_BYTES '32MB'" if kind != "parquet" else ", PARTITION_BY year"
    duckdb.sql(f"SET threads = 4; COPY ({ROWS.format(rows=rows)}) TO '{folder}' (FORMAT {kind}{split})")
    return digest(f"({ROWS.format(rows=rows)})")


class Faults:
    """Runs statements on a cluster, whose nodes it kills and starts again."""

    def __init__(self, cluster: Cluster, gap_s: float, seed: int):
        self.cluster, self.gap_s, self.dice = cluster, gap_s, random.Random(seed)

    def run(self, step: str, statement: Callable[[int], str]) -> dict[str, Any]:
        """`statement` is given the number of its try. A worker dies first, then its coordinator, then another worker."""
        victims, killed, began = ["worker", "coordinator", "worker"], [], time.monotonic()
        errors: list[str] = []
        with ThreadPoolExecutor() as pool:
            for number in range(TRIES_MAX):
                coordinator = self.cluster.coordinators[number % len(self.cluster.coordinators)]
                with coordinator.connect() as db:
                    db.execute("SET statement_timeout = 0")
                    running = pool.submit(db.execute, statement(number))
                    while victims and not wait([running], self.gap_s * self.dice.uniform(0.5, 1.5)).done:
                        killed.append(victims.pop(0))
                        node = self.dice.choice(self.cluster.workers) if killed[-1] == "worker" else coordinator
                        assert node.pid
                        os.kill(node.pid, signal.SIGKILL)
                        if node is coordinator:
                            break
                    error = running.exception()
                self.cluster = programs.up(self.cluster.dir)
                if error is None:
                    seconds = time.monotonic() - began
                    return {"step": step, "seconds": seconds, "killed": " ".join(killed), "errors": " ".join(errors)}
                errors.append(getattr(error, "sqlstate", None) or "lost")
                print(f"{step}: {error}", flush=True)
        raise SystemExit(f"{step} failed {TRIES_MAX} times")

    @contextlib.contextmanager
    def feed(self) -> Iterator[None]:
        """Commits rows with negative ids meanwhile, and checks that each one that was confirmed is there once."""
        confirmed, done = set(), threading.Event()

        def commit() -> None:
            for number in itertools.takewhile(lambda _: not done.wait(0.1), itertools.count(1)):
                with contextlib.suppress(psycopg.Error), self.cluster.coordinators[number % 2].connect() as db:
                    db.execute("INSERT INTO charges (id, customer) VALUES (%s, %s)", [-number, number])
                    confirmed.add(-number)

        with ThreadPoolExecutor() as pool:
            feeding = pool.submit(commit)
            try:
                yield
            finally:
                done.set()
            feeding.result()
        found = [id for (id,) in self.cluster.sql("SELECT id FROM charges WHERE id < 0") or []]
        assert confirmed and confirmed <= set(found) and len(found) == len(set(found)), "the feed's rows differ"


def move(cluster: Cluster, folder: Path, options: argparse.Namespace) -> list[dict[str, Any]]:
    lake = folder / "lake"
    expected, began = write_lake(lake, int(options.gb * 1e9 / ROW_BYTES)), time.monotonic()
    size = sum(file.stat().st_size for file in lake.rglob("*.parquet"))
    print(f"{expected[0][0]:,} rows in {size / 1e9:.2f} GB", flush=True)
    with cluster.connect() as db:
        db.execute("SET statement_timeout = 0")
        assert db.execute(DIGEST.format(f"read_parquet('{lake}')")).fetchall() == expected
    steps = [{"step": "query in place", "seconds": time.monotonic() - began, "killed": "", "errors": ""}]
    # Every other step reads all rows too, and so lasts longer.
    faults = Faults(cluster, (time.monotonic() - began) / 4, options.seed)

    def check_table() -> None:
        with faults.cluster.connect() as db:
            db.execute("SET statement_timeout = 0")
            assert db.execute(DIGEST.format("charges")).fetchall() == expected, "the table's rows differ"

    cluster.sql(f"CREATE TABLE charges ({COLUMNS}) WITH (bucket_by = 'customer', buckets = 32)")
    load = f"COPY charges FROM '{lake}' (FORMAT parquet, RESUME loaded, PART_BYTES {min(size // 8, 2**30)})"
    steps.append(faults.run("load", lambda _: load))
    check_table()
    with faults.feed():
        steps.append(
            faults.run("change of layout", lambda _: "ALTER TABLE charges SET (bucket_by = 'id', buckets = 64)")
        )
    check_table()
    steps.append(faults.run("export", lambda number: f"COPY charges TO '{folder}/out{number}' (FORMAT parquet)"))
    *failed, last = sorted(folder.glob("out*"))
    for export in [last, *(it for it in failed if not (it / "UNFINISHED.parquet").exists() and any(it.glob("part-*")))]:
        assert digest(f"'{export}/*.parquet'") == expected, "the export's rows differ"
    return steps


def interfaces(cluster: Cluster, folder: Path, options: argparse.Namespace) -> list[dict[str, Any]]:
    node, figures = cluster.coordinators[0], []
    login = urllib.parse.urlsplit(node.url or "")
    user, password = login.username or "", urllib.parse.unquote(login.password or "")

    def by_flight(sql: str) -> None:
        keys = {"username": user, "password": password}
        with (
            flight.connect(node.http.replace("http", "grpc"), db_kwargs=keys, autocommit=True) as db,
            db.cursor() as it,
        ):
            it.execute(sql).fetchall()

    def by_http(sql: str) -> None:
        basic = base64.b64encode(f"{user}:{password}".encode()).decode()
        headers = {"Authorization": f"Basic {basic}", "Content-Type": "application/json"}
        request = urllib.request.Request(f"{node.http}/v1/sql", json.dumps({"sql": sql}).encode(), headers)
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read()

    for rows, kind in itertools.product([100, int(options.gb * 1e9 / ROW_BYTES)], ["parquet", "csv", "json"]):
        with tempfile.TemporaryDirectory(dir=folder) as place:
            expected = write_lake(Path(place, "in"), rows, kind)
            copy = f"COPY charges FROM '{place}/in' (FORMAT {kind})"
            # `berth load` reads no column from a folder's name.
            plain = f"{place}/out" if kind == "parquet" else f"{place}/in"
            ways: dict[str, Callable[[], object]] = {
                "query in place": partial(cluster.sql, DIGEST.format(f"read_{kind}('{place}/in')")),
                "COPY, by PostgreSQL's protocol": partial(cluster.sql, copy),
                "COPY, by Flight SQL": partial(by_flight, copy),
                "COPY, by HTTP": partial(by_http, copy),
                "export": partial(cluster.sql, f"COPY charges TO '{place}/out' (FORMAT parquet)"),
                "berth load": partial(programs.berth, "load", "--url", node.url, "--table", "charges", plain),
            }
            for way, work in ways.items():
                if loads := way not in ("query in place", "export"):
                    cluster.sql(f"DROP TABLE IF EXISTS charges PURGE; CREATE TABLE charges ({COLUMNS})")
                began, all_s, own_s = time.monotonic(), cluster.cpu_s(), node.cpu_s()
                work()
                took = {"seconds": time.monotonic() - began, "cluster's CPU": cluster.cpu_s() - all_s}
                figures.append(
                    {"rows": rows, "format": kind, "way": way, **took, "coordinator's": node.cpu_s() - own_s}
                )
                assert not loads or cluster.sql(DIGEST.format("charges")) == expected, f"the rows of {way} differ"
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gb", type=float, default=20, help="of Parquet. The run needs about ten times as much disk")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--threads", type=int, default=1, help="of each worker")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--interfaces", action="store_true")
    parser.add_argument("--out", type=Path, default=Path("."), help="the folder for the figures")
    options = parser.parse_args()
    programs.WORK.mkdir(parents=True, exist_ok=True)
    flags = ["--workers", options.workers, "--coordinators", 1 if options.interfaces else 2]
    flags += [f"--worker-set={it}" for it in (f"threads={options.threads}", "memory=1GiB", "cache=256MiB")]
    with tempfile.TemporaryDirectory(dir=programs.WORK) as folder:
        with programs.running(Path(folder, "cluster"), *flags) as cluster:
            rows = (interfaces if options.interfaces else move)(cluster, Path(folder), options)
    lab.report(options.out, "lake", rows)
