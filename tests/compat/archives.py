"""Makes the data folders that every later build must open. Run it once for each new version of a format:

    BERTH_BINARY=path/to/berth PYTHONPATH=tests .venv/bin/python tests/compat/archives.py NAME

Never make an archive again with a later build, and never delete one whose format is still supported.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from cluster import Cluster, settings, wait_until

HERE = Path(__file__).parent
#: More than lie between two checkpoints of the catalog.
COMMITS = 1100

TABLES = """
CREATE TABLE wide (id BIGINT NOT NULL, yes BOOLEAN, small SMALLINT, plain INTEGER, single REAL, twice DOUBLE PRECISION,
                   price DECIMAL(12,2), huge DECIMAL(38,10), code VARCHAR, note TEXT, day DATE, at TIMESTAMP,
                   instant TIMESTAMPTZ)
  WITH (bucket_by = 'id', buckets = 2, colocate_with = 'pair', sort_by = 'day');
CREATE TABLE ticks (id BIGINT, note TEXT) WITH (bucket_by = 'id', buckets = 2, colocate_with = 'pair');
CREATE TABLE names (id TEXT, n INTEGER) WITH (bucket_by = 'id', buckets = 8, replicas = 2);
CREATE TABLE ports (id INTEGER, name TEXT) WITH (replicated = true);
CREATE TABLE unfilled (id DATE);
CREATE TABLE dropped (id BIGINT) WITH (buckets = 2)
"""
KEPT = ["wide", "ticks", "names", "ports", "unfilled"]


def end(cluster):
    """Kills the nodes. An embedded catalog's coordinator is stopped: at other addresses, its copy would wait for it."""
    if not cluster.catalogs:
        cluster.coordinators[0].stop()
    for node in cluster.nodes:
        node.kill()


def pack(archive, folder, *kept):
    tar = ["tar", "--sparse", "--sort=name", "--owner=0", "--group=0", "--exclude=*.tmp", "-I", "xz -9"]
    subprocess.run([*tar, "-cf", archive, "-C", folder, *kept], check=True)


def unpack(archive, folder):
    """Gives the answers of the build that made it."""
    shutil.unpack_archive(HERE / archive, folder)
    return json.loads((folder / "answers.json").read_text())


def each_archive(pattern):
    found = sorted(HERE.glob(f"{pattern}.tar.xz"))
    assert found, pattern
    return pytest.mark.parametrize("archive", found, ids=lambda path: path.name.removesuffix(".tar.xz"))


def etcd_layout(folder, first_port):
    """etcd's members keep each other's addresses, so these are fixed. `berth up` gives their block to no other cluster.
    Give each archive ports of its own, so that their tests can run together."""
    names = ["sql_port", "http_port", "node_port", "client_port", "metrics_port"]
    ports = ", ".join(f"{name} = {port}" for port, name in enumerate(names, first_port))
    (Path(folder) / "config").mkdir()
    (Path(folder) / "config/layout.toml").write_text(f"""
workers = 3
coordinators = 1
catalog = "etcd"
node_tls = true
pin_workers = false
is_new = true
addresses = {{ block = 255, {ports} }}
worker_settings = {{}}
coordinator_settings = {{}}
""")


def wide_rows(first, last):
    """A row in 13 is all NULL. Thousands make Parquet segments, and a few make packed ones."""
    values = [
        "n % 3 = 0",
        "n % 100 - 50",
        "n % 64 * 1000003",
        "n % 16 / 4.0",
        "n % 32 / 8.0 - 1",
        "n % 50 * 1.25",
        "CAST(n % 8 AS DECIMAL(20,0)) * 1000000000000000",
        "'c' || n % 5",
        "'a note that is too long to be inlined, Zürich ' || n % 40",
        "DATE '1999-12-01' + CAST(n / 100 AS INTEGER)",
        "TIMESTAMP '2020-02-28 23:00:00.000001' + n % 24 * INTERVAL '1 hour'",
        "TIMESTAMPTZ '1969-12-31 12:00:00+00' + n % 24 * INTERVAL '1 hour'",
    ]
    columns = ", ".join(f"CASE WHEN n % 13 <> 0 THEN {value} END" for value in values)
    return f"INSERT INTO wide SELECT n, {columns} FROM generate_series({first}, {last}) AS s(n)"


def rows_of(connection, query):
    """As the text of Python's values, in an order that does not depend on the server."""
    return sorted([str(value) for value in row] for row in connection.execute(query))


def fill(cluster, db):
    """Returns each table's rows."""
    for statement in TABLES.split(";"):
        db.execute(statement)
    db.execute(wide_rows(0, 9999))
    db.execute("INSERT INTO names SELECT 'name ' || n, n FROM generate_series(1, 40) AS s(n)")
    db.execute("INSERT INTO ports VALUES (1, 'Oslo'), (2, NULL)")
    for n in range(COMMITS):
        db.execute(f"INSERT INTO ticks VALUES ({n}, 'tick')")
    for worker in cluster.workers:
        wait_until(lambda: worker.metric("berth_links") == worker.metric("berth_replicas"), "compaction")
    # The controller looks every five seconds whether a checkpoint is due.
    time.sleep(7)

    # The nodes are killed before they compact or collect any of this.
    db.execute("INSERT INTO dropped VALUES (1), (2), (3)")
    db.execute("DROP TABLE dropped")
    db.execute("INSERT INTO ports VALUES (3, 'Riga')")
    db.execute("INSERT INTO names VALUES (NULL, 0)")
    for first in range(10_000, 10_060, 20):
        db.execute(f"BEGIN; {wide_rows(first, first + 19)}; INSERT INTO ticks VALUES ({first}, NULL); COMMIT")
    return {table: rows_of(db, f"SELECT * FROM {table}") for table in KEPT}


def make(archive, catalog):
    with tempfile.TemporaryDirectory() as folder:
        if catalog == "etcd":
            etcd_layout(folder, first_port=9930)
        # On a slow machine the commits would pass for a steady feed, and be sealed. They are to stay a tail.
        flags = settings(coordinator="seal-after=100h")
        with Cluster(folder, workers=3, flags=flags) as cluster, cluster.connect() as db:
            rows = fill(cluster, db)
            assert all(worker.metric("berth_links") > worker.metric("berth_replicas") for worker in cluster.workers)
            end(cluster)
        (cluster.dir / "rows.json").write_text(json.dumps(rows))
        # No credentials: `berth up` makes new ones.
        pack(archive, folder, "rows.json", "data", *["config/layout.toml"] * (catalog == "etcd"))


if __name__ == "__main__":
    for catalog in ["embedded", "etcd"]:
        make(HERE / f"{sys.argv[1]}-{catalog}.tar.xz", catalog)
