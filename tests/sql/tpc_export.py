"""Writes a TPC benchmark's tables as Parquet, and its queries, from DuckDB's extension.

usage: tpc_export.py tpch|tpcds SCALE DIR

It runs in an environment of its own, since an extension loads only into the DuckDB that it was built for.
"""

import importlib.resources
import json
import sys
from pathlib import Path

import duckdb

suite, scale, folder = sys.argv[1], float(sys.argv[2]), Path(sys.argv[3])
extension = (
    importlib.resources.files(f"duckdb_extension_{suite}")
    / f"extensions/v{duckdb.__version__}/{suite}.duckdb_extension"
)
connection = duckdb.connect()
connection.execute(f"LOAD '{extension}'")
connection.execute(f"CALL {dict(tpch='dbgen', tpcds='dsdgen')[suite]}(sf = {scale})")
for (table,) in connection.execute("SHOW TABLES").fetchall():
    connection.execute(f"COPY {table} TO '{folder / table}.parquet'")
queries = connection.execute(f"SELECT query FROM {suite}_queries() ORDER BY query_nr").fetchall()
(folder / "queries.json").write_text(json.dumps([query for (query,) in queries]))
