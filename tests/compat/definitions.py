"""Makes a backup of definitions whose words fcc8f3c understood otherwise than later builds do:

    BERTH_BINARY=path/to/fcc8f3c PYTHONPATH=tests .venv/bin/python tests/compat/definitions.py

As with `archives.py`, never make it again with a later build.
"""

import subprocess
import tempfile

from archives import HERE
from cluster import Cluster

BACKUP = HERE / "backups/fcc8f3c-definitions.tar.xz"

TABLES = """
CREATE TABLE calls (id INT, day DATE, at TIMESTAMPTZ) WITH (buckets = 1);
INSERT INTO calls VALUES (1, '2024-03-10', '2024-02-29 23:30+00'), (2, '2024-04-10', '2024-04-10 12:00+00');
CREATE TABLE accounts (k NUMERIC) WITH (buckets = 4, colocate_with = 'money');
INSERT INTO accounts VALUES (1.5), (2), (3.25);
CREATE SCHEMA rare;
CREATE TABLE rare.parcels (id INT, tags TEXT[] DEFAULT array['a'] || 'x') WITH (buckets = 1);
CREATE VIEW rare.locked AS SELECT id FROM calls FOR UPDATE
"""
VIEWS = {
    "monthly": "SELECT id, date_trunc('month', day) AS month FROM calls",
    "march": "SELECT id, '2024-03-01' AS label FROM calls WHERE date_trunc('month', day) = '2024-03-01'",
    "spring": "SELECT * FROM monthly WHERE month BETWEEN '2024-03-01' AND '2024-04-01'",
    "listed": "SELECT id FROM (SELECT id, date_trunc('month', day) m FROM calls) s WHERE m IN ('2024-03-01', '2024-05-01')",
    "counts": "SELECT date_trunc('month', day) >= '2024-04-01' AS late, count(*) FROM calls GROUP BY 1",
    "recent": "SELECT id FROM calls WHERE at >= '2024-03-01' AND at < TIMESTAMPTZ '2030-01-01'",
}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(folder, workers=1) as cluster, cluster.connect() as db:
            db.execute(TABLES)
            for name, query in VIEWS.items():
                db.execute(f"CREATE VIEW {name} AS {query}")
            db.execute(f"BACKUP TO '{folder}/backup'")
        tar = ["tar", "--sort=name", "--owner=0", "--group=0", "-I", "xz -9"]
        subprocess.run([*tar, "-cf", BACKUP, "-C", f"{folder}/backup", "."], check=True)
