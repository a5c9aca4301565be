"""Writes DuckDB's answer to every query of the workload.

usage: answers.py DATA_DIR ANSWERS.json
"""

import json
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reference

QUERIES_AT_ONCE = 8
# DuckDB would cache tables until it had 80% of the host, which it may share with a cluster.
MEMORY = "16GB"


def main(data: Path, output: Path) -> None:
    workload = reference.workload(data)
    with tempfile.TemporaryDirectory(dir=data) as scratch, ThreadPoolExecutor(QUERIES_AT_ONCE) as pool:
        connection = reference.load(data, Path(scratch) / "freight.duckdb", memory_limit=MEMORY)

        def variant(sql: str) -> dict:
            return {"sql": sql, "rows": reference.answer(connection.cursor(), sql)}

        queries = {name: list(pool.map(variant, texts)) for name, texts in workload["queries"].items()}
        connection.close()
    output.write_text(json.dumps({"scale": workload["scale"], "seed": workload["seed"], "queries": queries}))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]))
