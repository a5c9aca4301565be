"""Makes a backup of views whose SQL PostgreSQL refuses or reads otherwise, and that build's answers:

    BERTH_BINARY=path/to/5c98419e PYTHONPATH=tests .venv/bin/python tests/compat/meanings.py

As with `archives.py`, never make it again with a later build.
"""

import json
import tempfile
from pathlib import Path

from archives import HERE, pack
from cluster import Cluster
from kinds import value_of

BACKUP = HERE / "backups/5c98419e-meanings.tar.xz"

TABLE = """
CREATE TABLE t (n INT, weight REAL, note TEXT, is_paid BOOLEAN, day DATE) WITH (buckets = 1);
INSERT INTO t VALUES (1, 0.1, '1', true, '2024-01-01'), (2, 0.2, '7', false, '2024-03-01'), (NULL, 0.7, NULL, NULL, NULL)
"""
VIEWS = {
    "constants": "SELECT 2 + 2 AS four, n FROM t WHERE n < 1024 * 1024 * 4096",
    "products": "SELECT coalesce(n, 5) * 2000000000 AS chosen, (day - DATE '1900-01-01') * 86400000 AS ms FROM t",
    "sums": "SELECT sum(v) / 7 AS share FROM (SELECT a * 1000000000 AS v FROM (SELECT coalesce(n, 0) AS a FROM t) x) y",
    "doubling": "WITH RECURSIVE r (x) AS (SELECT 1 UNION ALL SELECT x * 1024 FROM r WHERE x < 1e12) SELECT x FROM r",
    "reals": "SELECT sum(weight) AS weight, round(max(n)) / 8 AS eighth FROM t",
    "mixed": "SELECT n, coalesce(note, 0.5) AS amount FROM t WHERE note = 7 OR note IS NULL",
    "nulls": "SELECT NULL AS n UNION ALL SELECT NULL UNION ALL SELECT n FROM t",
    "truths": "SELECT min(is_paid), max(is_paid) FROM t",
    "aggregates": "SELECT mean(n), percentile_cont(n, 0.5), first_value(note ORDER BY n DESC NULLS LAST) FROM t",
    "functions": "SELECT to_timestamp_millis('2023-01-31T09:26:56Z') AS at, r FROM range(1, 3) AS s (r)",
    "windows": "SELECT n, count(*) OVER (w PARTITION BY is_paid) FROM t WINDOW w AS (PARTITION BY day)",
}


def answers(cluster):
    with cluster.connect() as db:
        return {view: sorted((value_of(list(row)) for row in db.execute(f"TABLE {view}")), key=str) for view in VIEWS}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(folder, workers=1) as cluster:
            cluster.sql(TABLE)
            for name, query in VIEWS.items():
                cluster.sql(f"CREATE VIEW {name} AS {query}")
            cluster.sql(f"BACKUP TO '{folder}/backup'")
            (Path(folder) / "answers.json").write_text(json.dumps(answers(cluster)))
        pack(BACKUP, folder, "answers.json", "backup")
