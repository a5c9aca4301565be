"""ClickHouse inside this process. It needs `.venv/bin/pip install chdb`, which is too large for scripts/setup."""

import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import clones

# Cells as text, and None for NULL.
Rows = list[list[str | None]]
Session = Callable[[str], Rows]

SETTINGS = {
    # Berth's terms: no cached results, UTC, and the standard's outer joins.
    "use_query_cache": 0,
    "use_query_condition_cache": 0,
    "session_timezone": "'UTC'",
    "join_use_nulls": 1,
    # In its favour: no pool of readers, cheaper lookups, and compiling during the warm-up.
    "local_filesystem_read_method": "'pread'",
    "use_skip_indexes_on_data_read": 0,
    "min_count_to_compile_expression": 0,
    "min_count_to_compile_aggregate_expression": 0,
    "min_count_to_compile_sort_description": 0,
}
# It knows PostgreSQL's other names of types.
TYPES = {"TIMESTAMP": "DateTime('UTC')", "TIMESTAMPTZ": "DateTime('UTC')", "VARCHAR": "String", "TEXT": "String"}
# Its manual advises a dictionary below this many values.
LOW_CARDINALITY_MAX = 10_000
# The columns, marks and indexes of a part, which is never changed once written.
IMMUTABLE = (".bin", ".cmrk2", ".cmrk3", ".cmrk4", ".idx", ".idx2", ".cidx", ".packed")


class ClickHouse:
    """A process can have only one folder open at a time, and a folder only one process."""

    def __init__(self, folder: Path) -> None:
        import chdb

        self._connect = lambda: chdb.connect(str(folder))
        # The engine runs as long as a connection is open.
        self._connections = [self._connect()]

    @classmethod
    def cloned(cls, loaded: Path, folder: Path) -> "ClickHouse":
        return cls(clones.clone(loaded, folder, IMMUTABLE))

    def close(self) -> None:
        while self._connections:
            self._connections.pop().close()

    def connection(self, threads: int) -> Any:
        """chdb's own, for results in other formats."""
        connection = self._connect()
        self._connections.append(connection)
        settings = SETTINGS | {"max_threads": threads}
        connection.query("SET " + ", ".join(f"{name} = {value}" for name, value in settings.items()))
        return connection

    def session(self, threads: int) -> Session:
        connection = self.connection(threads)

        def query(sql: str) -> Rows:
            lines = connection.query(sql, "TabSeparatedRaw").bytes().decode().split("\n")[:-1]
            return [[None if cell == r"\N" else cell for cell in line.split("\t")] for line in lines]

        return query


def load(
    query: Session, table: str, columns: dict[str, str], files: Path, layout: str, indexes: Sequence[str] = ()
) -> None:
    """Makes a merged table from the Parquet files that match `files`. `columns` gives PostgreSQL's types, and `layout`
    is its PARTITION BY and ORDER BY. As an expert would, it declares only the columns that have NULLs as nullable."""
    source = f"file('{files}')"
    [facts] = query(f"SELECT {', '.join(f'countIf({it} IS NULL), uniq({it})' for it in columns)} FROM {source}")
    counts = [int(fact or 0) for fact in facts]
    definitions = []
    for (name, sql_type), nulls, values in zip(columns.items(), counts[::2], counts[1::2]):
        plain = TYPES.get(sql_type.upper(), sql_type)
        kind = f"Nullable({plain})" if nulls else plain
        is_coded = plain == "String" and values < LOW_CARDINALITY_MAX
        definitions.append(f"{name} LowCardinality({kind})" if is_coded else f"{name} {kind}")
    engine = (
        f"MergeTree {layout} SETTINGS old_parts_lifetime = 0, cleanup_delay_period = 1, max_cleanup_delay_period = 2"
    )
    query(f"CREATE TABLE {table} ({', '.join([*definitions, *indexes])}) ENGINE = {engine}")
    query(f"INSERT INTO {table} SELECT * FROM {source} SETTINGS max_partitions_per_insert_block = 0")
    query(f"OPTIMIZE TABLE {table} FINAL SETTINGS optimize_skip_merged_partitions = 1")
    # Until then the parts that were merged still take room.
    while query(f"SELECT 1 FROM system.parts WHERE table = '{table}' AND NOT active"):
        time.sleep(1)
