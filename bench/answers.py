"""Writes DuckDB's answer to every query of the workload.

usage: answers.py DATA_DIR ANSWERS.json
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import freight_in_duckdb

QUERIES_AT_ONCE = 4
# Past this, several ad hoc joins at once no longer fit in DuckDB's memory.
SCALE_FOR_ONE_AT_A_TIME = 5


def main(data: Path, output: Path) -> None:
    workload = freight_in_duckdb.workload(data)
    at_once = 1 if workload["scale"] > SCALE_FOR_ONE_AT_A_TIME else QUERIES_AT_ONCE
    with freight_in_duckdb.over_files(data) as connection, ThreadPoolExecutor(at_once) as pool:

        def variant(sql: str) -> dict:
            return {"sql": sql, "rows": freight_in_duckdb.answer(connection.cursor(), sql)}

        queries = {name: list(pool.map(variant, texts)) for name, texts in workload["queries"].items()}
    output.write_text(json.dumps({"scale": workload["scale"], "seed": workload["seed"], "queries": queries}))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]))
