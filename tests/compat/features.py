"""Makes a data folder with what builds since fcc8f3c can store, a backup of it, and that build's answers:

    BERTH_BINARY=path/to/berth PYTHONPATH=tests .venv/bin/python tests/compat/features.py NAME

As with `archives.py`, never make an archive again with a later build.
"""

import json
import sys
import tempfile

from archives import HERE, pack, rows_of
from cluster import Cluster, wait_until

FOLDERS = HERE / "folders"

SEALED = """
CREATE SCHEMA shop;
CREATE TABLE shop.sales (id BIGINT, day DATE, price NUMERIC, weight DOUBLE PRECISION, gone INT)
  WITH (buckets = 2, partition_by = 'day', partition_interval = 'year');
INSERT INTO shop.sales
  SELECT n, DATE '2020-01-01' + CAST(n % 2 * 400 AS INT), n % 7 * 1.25, n % 3 / 4.0, n % 5
  FROM generate_series(1, 20000) AS s(n);
CREATE TABLE fed (id UUID PRIMARY KEY, at INT, tags TEXT[], body JSONB, took INTERVAL)
  WITH (buckets = 4, version_by = 'at')
"""
LATER = """
ALTER TABLE shop.sales ADD fee INT DEFAULT 7, DROP gone;
DELETE FROM shop.sales WHERE id % 1000 = 0;
UPDATE shop.sales SET fee = 8 WHERE id < 10;
CREATE INDEX ON shop.sales (price);
CREATE MATERIALIZED VIEW shop.daily AS
  SELECT day, count(*) AS n, sum(price) AS price, sum(fee) AS fee, sum(weight::numeric) AS weight
  FROM shop.sales GROUP BY 1;
CREATE VIEW shop.first AS WITH few AS (SELECT * FROM shop.sales WHERE id < 20) SELECT id, price, fee FROM few;
CREATE USER ann PASSWORD 'p';
GRANT USAGE ON SCHEMA shop TO ann;
GRANT SELECT ON shop.first TO ann;
GRANT ALL ON fed TO ann
"""
LONG = "x" * 2000
QUERIES = [
    "SELECT day, count(*), sum(id), sum(price), sum(fee) FROM shop.sales GROUP BY 1",
    "SELECT count(*) FROM shop.sales WHERE price = 2.5",
    "SELECT day, n, price, fee, weight::float8 FROM shop.daily",
    "SELECT * FROM shop.first",
    "SELECT * FROM fed",
    "SELECT at FROM fed WHERE id = '00000000-0000-0000-0000-000000000003'",
    f"SELECT * FROM {LONG}.t",
    "SELECT * FROM spans",
]


def feed(db, options, at, *ids):
    """Returns how many changes the table was given."""
    values = "" if "delete" in options else ',"{a,NULL}","{""k"": 1.0}",1 mon -2 days'
    with db.cursor() as cursor:
        with cursor.copy(f"COPY fed FROM STDIN (FORMAT csv, {options})") as stream:
            stream.write("".join(f"00000000-0000-0000-0000-{id:012},{at}{values}\n" for id in ids))
        return cursor.rowcount


def answers(cluster):
    with cluster.connect() as db:
        return [rows_of(db, query) for query in QUERIES]


def make_what_is_now_refused(cluster, db):
    db.execute(f"CREATE SCHEMA {LONG}; CREATE TABLE {LONG}.t WITH (buckets = 1, colocate_with = '{LONG}') AS SELECT 1")
    db.execute("CREATE TABLE spans (length INTERVAL) WITH (buckets = 1)")
    with cluster.connect() as other:
        other.execute("BEGIN; DROP TABLE spans; CREATE TABLE spans WITH (buckets = 1) AS SELECT 'far' AS length")
        db.execute("CREATE MATERIALIZED VIEW counted AS SELECT count(length) FROM spans")
        other.execute("COMMIT")


def make(archive):
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(folder, workers=3) as cluster, cluster.connect() as db:
            db.execute(SEALED)
            feed(db, "MODE delete", 7, 1)
            for statement in ["VACUUM shop.sales", "VACUUM fed", *LATER.split(";")]:
                db.execute(statement)
            with cluster.connect(user="ann", password="p") as ann:
                feed(ann, "MODE delete", 7, 2)
                feed(ann, "MODE upsert, LABEL 'monday'", 7, 3, 4)
            make_what_is_now_refused(cluster, db)
            wait_until(lambda: any(cluster.dir.glob("data/w0/rollups/*")), "a rollup")
            (cluster.dir / "answers.json").write_text(json.dumps(answers(cluster)))
            db.execute(f"BACKUP TO '{folder}/backup'")
            for node in cluster.nodes:
                node.kill()
        pack(archive, folder, "answers.json", "backup", "data")


if __name__ == "__main__":
    make(FOLDERS / f"{sys.argv[1]}.tar.xz")
