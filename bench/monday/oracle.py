"""The mart at every version, in DuckDB. It is the source of the load and of the feed, and the judge of answers.

Version N is the load and the feed's first N commits. Each row is kept with the versions between which it is live, and
the mart's tables are views of one version, so answers can be checked in any order and on many cores."""

import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa

from monday.mart import SHEETS, Mart, Table

Rows = list[tuple[Any, ...]]
FOR_EVER = 2**31 - 1
LOAD_ROWS = 1_000_000
FILE = "oracle.duckdb"


def connect(path: Path, cores: int, read_only: bool = False) -> duckdb.DuckDBPyConnection:
    """With PostgreSQL's place for NULLs."""
    return duckdb.connect(path, read_only, {"threads": cores, "default_null_order": "nulls_last_on_asc_first_on_desc"})


class Oracle:
    def __init__(self, mart: Mart, folder: Path, cores: int, shared: Path | None = None):
        """`shared` is the folder of an earlier oracle. Its file is only read, and is copied if it needs more commits."""
        self.mart, self.folder, self.cores, self.shared = mart, folder, cores, shared
        self.db = connect((shared or folder) / FILE, cores, read_only=bool(shared))
        self.db.execute("SET temp_directory = ?", [str(folder / "spill")])
        if not self.db.execute("FROM duckdb_tables() WHERE table_name = 'fed'").fetchall():
            self._generate()

    def _generate(self) -> None:
        db, schema = self.db, self.mart.schema
        db.execute(f"CREATE SCHEMA IF NOT EXISTS {schema}")
        for macro in self.mart.macros():
            db.execute(f"CREATE OR REPLACE MACRO {macro}")
        for table in self.mart.tables():
            db.execute(
                f"""CREATE OR REPLACE TABLE all_{table.name} AS SELECT *, {FOR_EVER} AS until
                    FROM ({table.rows(table.loaded_keys())})"""
            )
            db.execute(f"""CREATE OR REPLACE VIEW {schema}.{table.name} AS SELECT {table.names()}
                FROM main.all_{table.name}
                           WHERE since <= getvariable('version') AND until > getvariable('version')
                               AND NOT is_deleted""")
        db.begin()
        for number in range(SHEETS):
            db.execute(f"CREATE VIEW {schema}.sheet_{number} (country, territory) AS VALUES {self.mart.sheet(number)}")
        db.execute("CREATE TABLE fed AS SELECT 0 AS batches")
        db.commit()

    def extend(self, batches: int) -> None:
        """Makes the feed's commits up to this one."""
        [(made,)] = self.db.execute("FROM fed").fetchall()
        if batches <= made:
            return
        if self.shared:
            self.db.close()
            shutil.copy(self.shared / FILE, self.folder)
            self.db, self.shared = connect(self.folder / FILE, self.cores), None
        self.db.begin()
        for table in self.mart.fed_tables():
            rows = table.rows(self.mart.fed_keys(table, range(made + 1, batches + 1)))
            self.db.execute(f"""
                CREATE OR REPLACE TEMP TABLE changes AS {rows};
                UPDATE all_{table.name} AS kept SET until = changed.since
                    FROM (SELECT k, min(since) AS since FROM changes GROUP BY k) changed
                WHERE kept.k = changed.k AND kept.until = {FOR_EVER};
                INSERT INTO all_{table.name} SELECT *, lead(since, 1, {FOR_EVER}) OVER (PARTITION BY k ORDER BY since)
                    FROM changes ORDER BY since, k""")
        self.db.execute(f"UPDATE fed SET batches = {batches}")
        self.db.commit()
        self.db.execute("CHECKPOINT")

    def loaded(self, table: Table) -> Iterator[pa.Table]:
        """Version 0, in order of time."""
        with self.db.cursor() as cursor:
            rows = cursor.sql(f"SELECT {table.names()} FROM all_{table.name} WHERE since = 0")
            for batch in rows.to_arrow_reader(LOAD_ROWS):
                yield pa.Table.from_batches([batch])

    def changes(self, table: Table, batch: int) -> pa.Table:
        with self.db.cursor() as cursor:
            operation = "CASE WHEN is_deleted THEN 'D' ELSE 'U' END AS op"
            return cursor.sql(
                f"SELECT {table.names()}, {operation} FROM all_{table.name} WHERE since = {batch}"
            ).to_arrow_table()

    def answer(self, sql: str, version: int) -> Rows:
        with self.db.cursor() as cursor:
            return cursor.execute(f"SET VARIABLE version = {version}").execute(sql).fetchall()
