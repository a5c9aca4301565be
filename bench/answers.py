"""Writes DuckDB's answer to every query of the freight workload."""

import argparse
import contextlib
import json
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import freight_in_duckdb
from programs import WORK, berth_bench

QUERIES_AT_ONCE = 4
# Past this, several ad hoc joins at once no longer fit in DuckDB's memory.
SCALE_FOR_ONE_AT_A_TIME = 5


@contextlib.contextmanager
def generated(scale: float, seed: int):
    """A folder with the data as Parquet, for as long as the block lasts."""
    WORK.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=WORK, prefix="data-") as folder:
        berth_bench("generate", "--scale", scale, "--seed", seed, "--dir", folder)
        yield Path(folder)


def write(scale: float, seed: int, output: Path) -> None:
    print("computing the expected answers with DuckDB", file=sys.stderr)
    with (
        generated(scale, seed) as data,
        freight_in_duckdb.over_files(data) as connection,
        ThreadPoolExecutor(1 if scale > SCALE_FOR_ONE_AT_A_TIME else QUERIES_AT_ONCE) as pool,
    ):

        def variant(sql: str) -> dict:
            return {"sql": sql, "rows": freight_in_duckdb.cells(connection.cursor().execute(sql).fetchall())}

        listed = freight_in_duckdb.workload(data)["queries"]
        queries = {query["name"]: list(pool.map(variant, query["variants"])) for query in listed}
    output.write_text(json.dumps({"scale": scale, "seed": seed, "queries": queries}))


def kept(scale: float, seed: int) -> Path:
    """Answers are computed once for each scale and seed."""
    if not (path := WORK / f"answers-{scale:g}-{seed}.json").exists():
        write(scale, seed, path)
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("output", type=Path)
    options = parser.parse_args()
    write(options.scale, options.seed, options.output)
