"""Makes data folders with what only one release could leave. Each needs that release's binary:

    BERTH_BINARY=path/to/berth PYTHONPATH=tests .venv/bin/python tests/compat/remnants.py 5c98419e-bitmaps

As with `archives.py`, never make an archive again with a later build.
"""

import json
import sys
import tempfile

import releases
from archives import HERE, end, etcd_layout, pack
from cluster import Cluster, wait_until
from faults.test_bitmap_files import FLAGS, Table
from test_equal_rows import COUNT, change_and_merge

VIEWS = """
CREATE TABLE t AS SELECT 1 AS k, 1 AS v;
CREATE TABLE ports (name VARCHAR);
INSERT INTO ports VALUES ('OSL ');
CREATE TABLE rates (id INT, since INT);
INSERT INTO rates VALUES (1, 0), (1, 1);
CREATE VIEW weeks AS SELECT date_bin('7 days', DATE '2024-07-09' + k::int, '2024-01-01') FROM t;
CREATE VIEW lowest AS SELECT min(k::text::bytea) AS b FROM t;
CREATE VIEW wrapped AS SELECT k::text[] AS a FROM t;
CREATE VIEW named AS SELECT since FROM t asof JOIN rates ON asof.k = id AND asof.v >= since;
CREATE VIEW equal AS SELECT since FROM t asof JOIN rates ON k = id;
CREATE VIEW both_rates AS SELECT since FROM t asof JOIN rates ON k = id AND v >= since;
CREATE VIEW hinted AS SELECT k FROM t WITH (:psql_variable);
CREATE VIEW unreadable AS SELECT 'it''s' || 1_000::text AS s
"""


def run(cluster, statements):
    for statement in statements.split(";"):
        cluster.sql(statement)


def equal_rows(cluster):
    right = change_and_merge(cluster, "DELETE FROM t", note="lpad(id::text, 128, 'x')")
    cluster.workers[0].restart()
    assert cluster.sql(COUNT) != right
    run(cluster, f"CREATE SNAPSHOT named; BACKUP TABLE t TO '{cluster.dir}/backup'")
    return [[int(value) for value in row] for row in right]


def halfway(cluster):
    """A worker and the coordinator go on to 0.2.1, and commit."""
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
    for node in cluster.workers[0], cluster.coordinators[0]:
        node.stop()
        node.argv[0] = str(releases.V0_2_1)
        node.start()
    wait_until(lambda: cluster.sql("SELECT * FROM system.keepers"), "a keeper")
    cluster.sql("INSERT INTO t VALUES (2)")


def bitmaps(cluster):
    Table(cluster)


#: What fills each, and its number of workers.
REMNANTS = {
    "5c98419e-views": (lambda cluster: run(cluster, VIEWS), 1),
    "5c98419e-bitmaps": (bitmaps, 1),
    "5c98419e-halfway-embedded": (halfway, 3),
    "5c98419e-halfway-etcd": (halfway, 3),
    "c10d57bf-equal-rows": (equal_rows, 1),
}


def make(name):
    fill, workers = REMNANTS[name]
    with tempfile.TemporaryDirectory() as folder:
        if has_etcd := name.endswith("etcd"):
            etcd_layout(folder, first_port=9900)
        with Cluster(folder, workers, flags=FLAGS * (fill is bitmaps)) as cluster:
            (cluster.dir / "answers.json").write_text(json.dumps(fill(cluster)))
            end(cluster)
        extra = ["config/layout.toml"] * has_etcd + ["backup"] * (cluster.dir / "backup").exists()
        pack(HERE / f"folders/{name}.tar.xz", folder, "answers.json", "data", *extra)


if __name__ == "__main__":
    make(sys.argv[1])
