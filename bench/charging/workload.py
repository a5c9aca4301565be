"""A second wide history for `versus`, held out: it shows whether a gain carries over, so nothing is tuned on it."""

import json
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from charging import queries
from charging.tables import MACROS, tables
from programs import Cluster, berth
from sides import Workload, duckdb_session

ROWS_A_FILE = 100_000
VARIANTS = 10
STREAMS = 4


class Charging(Workload):
    fact = "sessions"
    clickhouse_layout = "PARTITION BY toYYYYMM(started_at) ORDER BY (fleet_id, started_at)"
    clickhouse_indexes = (
        "INDEX by_uuid session_uuid TYPE bloom_filter(0.001) GRANULARITY 1",
        "INDEX by_time started_at TYPE minmax GRANULARITY 1",
    )

    def __init__(self, folder: Path, scale: float, seed: int) -> None:
        self.definitions, self.seed = tables(scale), seed
        super().__init__(folder / f"charging-scale-{scale:g}-seed-{seed}")

    def generate(self, folder: Path) -> None:
        def write(name: str, first: int) -> None:
            table = self.definitions[name]
            (folder / name).mkdir(exist_ok=True)
            rows = table.select(first, min(first + ROWS_A_FILE, table.rows))
            db.cursor().execute(f"COPY ({rows}) TO '{folder / name}/{first:012}.parquet' (COMPRESSION zstd)")

        def shape(name: str, kind: str, weight: int, text: str) -> dict[str, object]:
            draw, sessions = random.Random(f"{name} {self.seed}"), self.definitions[self.fact].rows
            variants = [queries.variant(text, draw, sessions, self.seed) for _ in range(VARIANTS)]
            answers = list(map(duckdb_session(db.cursor()), variants))
            return {"name": name, "class": kind, "weight": weight, "variants": variants, "answers": answers}

        files = [(name, first) for name, it in self.definitions.items() for first in range(0, it.rows, ROWS_A_FILE)]
        with duckdb.connect() as db, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            db.execute(MACROS.format(seed=self.seed))
            list(pool.map(write, *zip(*files)))
            for name in self.definitions:
                db.execute(f"CREATE VIEW {name} AS FROM '{folder / name}/*.parquet'")
            shapes = list(pool.map(shape, *zip(*queries.SHAPES)))
        declared = [{"name": name, "columns": table.declaration} for name, table in self.definitions.items()]
        (folder / "workload.json").write_text(json.dumps({"queries": shapes, "tables": declared}))

    def fill(self, cluster: Cluster, binary: Path) -> None:
        def send(name: str, stream: int) -> None:
            if files := sorted((self.rows / name).iterdir())[stream::STREAMS]:
                berth("load", "--url", cluster.coordinators[0].url, "--table", name, *files, binary=binary)

        for name, table in self.definitions.items():
            cluster.sql(f"CREATE TABLE {name} ({table.declaration}) WITH ({table.layout})")
        cluster.sql("CREATE INDEX ON sessions (session_uuid)")
        with ThreadPoolExecutor(STREAMS) as pool:
            for name in self.definitions:
                list(pool.map(send, [name] * STREAMS, range(STREAMS)))
