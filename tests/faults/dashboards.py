"""The freight data, which does not change during a run, and DuckDB's answers to its queries."""

import json
import tempfile
from pathlib import Path

import duckdb

from cluster import bench

VARIANTS = 24


def load(cluster, scale, seed, buckets):
    bench("create", "--cluster", cluster.dir, "--buckets", buckets)
    bench("load", "--cluster", cluster.dir, "--scale", scale, "--seed", seed)


def reference(scale, seed):
    """For each query its `weight`, and its `variants`, each with its `sql` and `rows`."""
    with tempfile.TemporaryDirectory() as folder, duckdb.connect(config={"threads": 2}) as db:
        bench("generate", "--scale", scale, "--seed", seed, "--dir", folder)
        workload = json.loads((Path(folder) / "workload.json").read_text())
        for name in (table["name"] for table in workload["tables"]):
            db.execute(f"CREATE TABLE {name} AS FROM read_parquet(?)", [f"{folder}/{name}/*.parquet"])
        return {
            query["name"]: {
                "weight": query["weight"],
                "variants": [{"sql": sql, "rows": db.execute(sql).fetchall()} for sql in query["variants"][:VARIANTS]],
            }
            for query in workload["queries"]
        }
