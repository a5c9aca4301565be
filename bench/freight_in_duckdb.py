"""The freight data in DuckDB, and its answers in the form that berth-bench compares."""

import json
from pathlib import Path

import duckdb


def load(data: Path, database: Path) -> duckdb.DuckDBPyConnection:
    """Makes a new database from the folder that `berth-bench generate` wrote."""
    connection = duckdb.connect(database)
    for table in workload(data)["tables"]:
        files = str(data / table["name"] / "*.parquet")
        connection.execute(f"CREATE TABLE {table['name']} AS FROM read_parquet(?)", [files])
    connection.execute("CHECKPOINT")
    return connection


def over_files(data: Path) -> duckdb.DuckDBPyConnection:
    """Reads that folder in place, which needs little memory or disk at any scale."""
    connection = duckdb.connect(config={"memory_limit": "16GB", "temp_directory": str(data / "spill")})
    connection.execute("SET GLOBAL parquet_metadata_cache = true")
    for table in workload(data)["tables"]:
        connection.read_parquet(str(data / table["name"] / "*.parquet")).create_view(table["name"])
    return connection


def workload(data: Path) -> dict:
    return json.loads((data / "workload.json").read_text())


def cells(rows: list[tuple]) -> list[list]:
    """Floats stay numbers, since they are compared within a tolerance. All else is text."""
    return [[cell if cell is None or isinstance(cell, float) else str(cell) for cell in row] for row in rows]
