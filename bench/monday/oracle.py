"""The mart at every version, in DuckDB. It is the source of the load and of the feed, and the judge of answers.

Version N is the load and the feed's first N commits. Each row is kept with the versions between which it is live, and
the mart's tables are views of one version, so answers can be checked in any order and on many cores."""

import math
import shutil
import threading
import time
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
        self.mart, self.folder, self.cores, self.home = mart, folder, cores, shared or folder
        self._open(read_only=bool(shared))
        if not self.db.execute("FROM duckdb_tables() WHERE table_name = 'fed'").fetchall():
            self._generate()
        self._reopen(read_only=True)

    def __reduce__(self) -> tuple[Any, ...]:
        """Another process reads the same file, on one core."""
        return Oracle, (self.mart, self.folder, 1, self.home)

    def _open(self, read_only: bool) -> None:
        self.db = connect(self.home / FILE, self.cores, read_only)
        self.db.execute("SET temp_directory = ?", [str(self.folder / "spill")])

    def _reopen(self, read_only: bool) -> None:
        self.db.close()
        self._open(read_only)

    def _generate(self) -> None:
        db, schema = self.db, self.mart.schema
        db.execute(f"CREATE SCHEMA IF NOT EXISTS {schema}")
        for macro in self.mart.macros():
            db.execute(f"CREATE OR REPLACE MACRO {macro}")
        for table in self.mart.tables():
            # A table is read on all cores, and a range on one.
            db.execute(
                f"CREATE OR REPLACE TABLE numbers AS FROM range({table.numbers.start}, {table.numbers.stop}) r(n)"
            )
            db.execute(
                f"""CREATE OR REPLACE TABLE all_{table.name} AS SELECT *, {FOR_EVER} AS until
                    FROM ({table.rows(table.loaded_keys("numbers"))})"""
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
        if self.home != self.folder:
            shutil.copy(self.home / FILE, self.folder)
            self.home = self.folder
        self._reopen(read_only=False)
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
        self._reopen(read_only=True)

    def loaded(self, table: Table) -> Iterator[pa.Table]:
        """Version 0, in order of time."""
        with self.db.cursor() as cursor:
            rows = cursor.sql(f"SELECT {table.names()} FROM all_{table.name} WHERE since = 0")
            # DuckDB gives no more than a row group at a time, whatever it is asked for.
            batches = []
            for batch in rows.to_arrow_reader():
                batches.append(batch)
                if sum(map(len, batches)) >= LOAD_ROWS:
                    yield pa.Table.from_batches(batches)
                    batches = []
            if batches:
                yield pa.Table.from_batches(batches)

    def changes(self, table: Table, batch: int) -> pa.Table:
        with self.db.cursor() as cursor:
            operation = "CASE WHEN is_deleted THEN 'D' ELSE 'U' END AS op"
            return cursor.sql(
                f"SELECT {table.names()}, {operation} FROM all_{table.name} WHERE since = {batch}"
            ).to_arrow_table()

    def answer(self, sql: str, version: int, deadline: float = math.inf) -> Rows:
        """Raises TimeoutError once the monotonic clock has passed the deadline."""
        if (left_s := deadline - time.monotonic()) <= 0:
            raise TimeoutError
        with self.db.cursor() as cursor:
            alarm = threading.Timer(min(left_s, threading.TIMEOUT_MAX), cursor.interrupt)
            alarm.start()
            try:
                return cursor.execute(f"SET VARIABLE version = {version}").execute(sql).fetchall()
            except duckdb.InterruptException:
                raise TimeoutError from None
            finally:
                alarm.cancel()
                alarm.join()
