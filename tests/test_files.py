"""Other programs open a sealed file as it is, and an index spares a lookup its column."""

import hashlib
from pathlib import Path

import duckdb
import pyarrow.parquet

from cluster import wait_until

SEALS_SOON = ["--coordinator-set", "seal-after=1s"]
#: Each type, with few values and with many, so that every encoding is written.
COLUMNS = {
    "id BIGINT": "n",
    "flag BOOLEAN": "nullif(n % 3, 2) = 1",
    "small SMALLINT": "n % 7 - 3",
    "extreme INTEGER": "CASE WHEN n % 2 = 0 THEN 2147483647 - n ELSE n - 2147483647 END",
    "nothing INTEGER": "NULL",
    "price DECIMAL(9, 2)": "n % 50 * 100",
    "huge DECIMAL(30, 4)": "CAST(n - 9000 AS DECIMAL(10, 0)) * 1000000000000000",
    "ratio REAL": "n % 5 * 0.25",
    "reading DOUBLE PRECISION": "CASE WHEN n % 11 > 0 THEN n * 0.5 END",
    "day DATE": "DATE '2025-01-01' + CAST(n / 500 AS INTEGER)",
    "seen TIMESTAMP": "TIMESTAMP '2025-01-01' + n * INTERVAL '1 second'",
    "label TEXT": "CASE WHEN n % 1000 < 900 THEN 'usual' WHEN n % 2 = 0 THEN 'é' END",
    "town TEXT": "'one of many towns, number ' || n * 7 % 900",
    "note TEXT": "CASE WHEN n % 9000 < 4500 THEN md5(CAST(n AS TEXT)) END",
    "blank TEXT": "NULL",
}


def total(cluster, metric):
    return sum(worker.metric(metric) for worker in cluster.workers)


def test_duckdb_and_pyarrow_open_a_sealed_file(start_cluster):
    cluster = start_cluster(workers=1, flags=SEALS_SOON)
    cluster.sql(f"CREATE TABLE t ({', '.join(COLUMNS)}) WITH (buckets = 1, replicas = 1, sort_by = 'id')")
    cluster.sql(f"INSERT INTO t SELECT {', '.join(COLUMNS.values())} FROM generate_series(1, 80000) AS s(n)")
    files = lambda: list(Path(cluster.workers[0].data_dir).rglob("*.parquet"))
    wait_until(files, "a sealed file")
    (file,), rows = files(), cluster.sql("SELECT * FROM t ORDER BY id")

    assert duckdb.sql(f"FROM '{file}'").fetchall() == rows
    assert duckdb.sql(f"FROM '{file}' WHERE c0 BETWEEN 50001 AND 50003").fetchall() == rows[50000:50003]
    assert [tuple(row.values()) for row in pyarrow.parquet.read_table(file).to_pylist()] == rows


def test_a_lookup_by_an_index_reads_little_through_seals_and_a_restart(start_cluster):
    cluster = start_cluster(workers=3, flags=[*SEALS_SOON, "--worker-set", "cache=1KiB"])
    cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, code TEXT) WITH (buckets = 6)")
    insert = "INSERT INTO t SELECT n, md5(CAST(n AS TEXT)) FROM generate_series({}, {}) AS s(n)"
    cluster.sql(insert.format(1, 1_500_000))
    codes = lambda *ids: ", ".join(f"'{hashlib.md5(str(id).encode()).hexdigest()}'" for id in ids)
    find = lambda *ids: sorted(id for (id,) in cluster.sql(f"SELECT id FROM t WHERE code IN ({codes(*ids)})"))

    def reads_little():
        before = total(cluster, "berth_read_bytes_total")
        for id in range(7, 1_500_000, 150_000):
            assert find(id) == [id]
        # A code is 16 random bytes.
        return total(cluster, "berth_read_bytes_total") - before < 10 * 16 * 1_500_000 / 100

    assert not reads_little()
    cluster.sql("CREATE INDEX ON t (code)")
    wait_until(reads_little, "the index")

    cluster.sql(insert.format(1_500_001, 1_600_000))
    assert find(8, 9, 1_600_000, 1_600_001) == [8, 9, 1_600_000]
    cluster.workers[0].kill()
    cluster.workers[0].start()
    wait_until(reads_little, "the index, after more rows and a restart")
    assert find(8, 9, 1_600_000) == [8, 9, 1_600_000]

    cluster.sql("DROP INDEX t_code_idx")
    runs = lambda: [run for worker in cluster.workers for run in Path(worker.data_dir).rglob("*.run")]
    wait_until(lambda: not runs(), "the index's files to go")
    assert find(8) == [8]
