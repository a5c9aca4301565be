"""Makes data folders and a backup with rights, snapshots, dropped tables, labels and lists of RESUME, and that build's answers:

    BERTH_BINARY=path/to/berth PYTHONPATH=tests .venv/bin/python tests/compat/histories.py NAME

As with `archives.py`, never make an archive again with a later build.
"""

import json
import os
import sys
import tempfile
from pathlib import Path

import psycopg

from archives import HERE, end, etcd_layout, pack
from cluster import Cluster, ask, wait_until
from doors import log_in
from s3 import S3

ROWS = """
CREATE TABLE typed (
  id BIGINT, day DATE, yes BOOLEAN, small SMALLINT, plain INT, single REAL, twice DOUBLE PRECISION, at TIMESTAMP(3),
  instant TIMESTAMPTZ, note TEXT, short VARCHAR(9), code CHAR(4), padded BPCHAR, fee DECIMAL(12,2), long NUMERIC(50,2),
  amount NUMERIC, key UUID, clock TIME(1), took INTERVAL, raw BYTEA, text JSON, body JSONB, numbers INT[], tags TEXT[],
  amounts NUMERIC[], gone INT, CONSTRAINT typed_key PRIMARY KEY (id, day))
  WITH (buckets = 2, partition_by = 'day', partition_interval = 'month');
INSERT INTO typed
SELECT n, DATE '2024-01-15' + CAST(n % 3 * 31 AS INT), n % 2 = 0, n % 9, nullif(n % 5, 0), n % 8 / 4.0, n % 4 / 8.0,
       TIMESTAMP '2024-02-29 23:59:59.999', TIMESTAMPTZ '1969-12-31 12:00+00', 'Zürich ' || n % 3, 'OSL ', 'ab', 'a  ',
       n % 7 * 0.25, 1e45, (ARRAY[2.50, 1e40, 'NaN'])[n % 3 + 1], '00000000-0000-0000-0000-000000000007', '12:30:00.55',
       '1 mon -2 days 3 s', '\\x00ff', '{"b": 1,  "a": 2}', '{"k": [1.50]}', ARRAY[1, NULL], ARRAY['a,b', ''],
       ARRAY[1.50], 7
FROM generate_series(1, 3000) AS s(n);
CREATE INDEX by_fee ON typed (fee);
DELETE FROM typed WHERE id % 7 = 0;
VACUUM typed;
ALTER TABLE typed DROP gone, ADD later NUMERIC DEFAULT 1.10;
CREATE TABLE equal WITH (buckets = 1) AS
  SELECT n % 100 AS n, lpad((n % 100)::text, 100, 'x') AS note FROM generate_series(1, 300) AS s(n);
DELETE FROM equal WHERE n < 40;
CREATE TABLE fed (id INT PRIMARY KEY, at INT) WITH (buckets = 2, version_by = 'at');
CREATE MATERIALIZED VIEW by_day AS SELECT day, count(*) AS n, sum(fee) AS fee FROM typed GROUP BY 1;
COMMENT ON TABLE typed IS 'every type'
"""
RIGHTS = """
CREATE ROLE analysts;
CREATE USER ann PASSWORD 'p' IN ROLE analysts CONNECTION LIMIT 9 VALID UNTIL '2999-01-01';
CREATE USER bob PASSWORD 'p';
CREATE USER etl PASSWORD 'p' BYPASSRLS;
CREATE RESOURCE GROUP batch WITH (concurrency = 4, weight = 2);
ALTER ROLE etl SET berth.resource_group = 'batch';
ALTER ROLE ann SET timezone = 'Europe/Oslo';
GRANT SELECT ON PLACE '/mnt/lake' TO etl;
CREATE SCHEMA sales AUTHORIZATION etl;
GRANT USAGE ON SCHEMA sales TO analysts;
ALTER DEFAULT PRIVILEGES FOR ROLE etl IN SCHEMA sales GRANT SELECT ON TABLES TO analysts;
CREATE TABLE territories (analyst TEXT, manager TEXT, region TEXT) WITH (replicated = true);
INSERT INTO territories VALUES ('ann', 'bob', 'north'), ('bob', 'ann', 'south');
GRANT SELECT ON territories TO PUBLIC;
CREATE TABLE orders (id INT, region TEXT, total INT, is_test BOOLEAN) WITH (buckets = 2);
INSERT INTO orders VALUES (1, 'north', 10, false), (2, 'north', 20, true), (3, 'south', 30, false), (4, 'south', 40, true);
GRANT SELECT ON orders TO analysts, etl;
GRANT SELECT (id, region) ON orders TO bob;
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
CREATE POLICY listed ON orders FOR SELECT USING (region IN (SELECT region FROM territories WHERE analyst = current_user));
CREATE POLICY no_tests ON orders AS RESTRICTIVE TO analysts USING (NOT is_test);
ALTER TABLE territories RENAME analyst TO who;
CREATE VIEW northern AS SELECT id, total FROM orders WHERE region = 'north';
GRANT SELECT ON northern TO bob;
CREATE TABLE binned WITH (buckets = 1) AS SELECT unnest(ARRAY['ann', 'bob']) AS who;
GRANT SELECT ON binned TO ann;
ALTER TABLE binned ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON binned USING (who = current_user);
CREATE TABLE truncated WITH (buckets = 1) AS SELECT 1 AS n;
CREATE SNAPSHOT monday
"""
OF_ETL = """
CREATE TABLE sales.costs WITH (buckets = 1) AS SELECT 5 AS cost;
CREATE VIEW sales.totals AS SELECT region, sum(total) AS total FROM orders GROUP BY 1
"""
AFTER_THE_SNAPSHOT = """
UPDATE typed SET plain = 99 WHERE id < 10;
DELETE FROM typed WHERE id BETWEEN 2000 AND 2100;
INSERT INTO typed (id, day) VALUES (0, '2025-01-01');
ALTER TABLE typed DROP PARTITION ('2024-03-01');
INSERT INTO orders VALUES (5, 'north', 50, false);
ALTER TABLE fed SET (buckets = 3);
TRUNCATE truncated;
DROP TABLE binned
"""
#: It is large, and has read the rows that it takes back.
ROLLED_BACK = """
BEGIN;
INSERT INTO equal SELECT 500, repeat('y', 1000) FROM generate_series(1, 1500);
SAVEPOINT kept;
INSERT INTO equal VALUES (501, 'z');
SELECT count(*) FROM equal;
ROLLBACK TO kept;
COMMIT
"""

RESTORE = "RESTORE TABLE {t} FROM SNAPSHOT before_{t}"
ASIDE = "RESTORE TABLE {t} AS twin_{t} FROM SNAPSHOT before_{t}"
#: What is done to each table after its two loads. Its snapshot and its backup have only the first.
KEPT = {
    "plain": "SELECT 1",
    "of_etl": "SELECT 1",
    "laid_out": "ALTER TABLE {t} SET (buckets = 3)",
    "resumed": "SELECT 1",
}
MOVED = {
    "renamed_back": "ALTER TABLE {t} RENAME TO away; ALTER TABLE away RENAME TO {t}",
    "copied": "CREATE TABLE copy AS TABLE {t}; DROP TABLE {t}; ALTER TABLE copy RENAME TO {t}",
}
RESTORED = {
    "restored": RESTORE,
    "from_backup": "DROP TABLE {t}; RESTORE TABLE {t} FROM '{folder}/{t}'",
    "resumed_restored": RESTORE,
}
MENDED = {
    "swapped": ASIDE + "; DROP TABLE {t}; ALTER TABLE twin_{t} RENAME TO {t}",
    "refilled": ASIDE + "; TRUNCATE {t}; INSERT INTO {t} TABLE twin_{t}",
    "put_back": "CREATE TABLE safe AS TABLE {t}; " + RESTORE + "; INSERT INTO {t} SELECT n FROM safe WHERE n = 2",
}

QUERIES = {
    None: [
        "SELECT day, count(*), sum(id), sum(plain), md5(string_agg(typed::text, '' ORDER BY id)) FROM typed GROUP BY 1",
        "SELECT typed::text FROM typed WHERE id < 6",
        "SELECT count(*) FROM typed WHERE fee = 0.5",
        "SELECT count(*), sum(n), sum(length(note)) FROM equal",
        *(f"TABLE {name}" for name in ["fed", "by_day", "orders", "territories", "truncated", "binned"]),
    ],
    "ann": ["TABLE orders", "TABLE northern", "TABLE sales.costs", "TABLE sales.totals", "TABLE fed", "SHOW timezone"],
    "bob": ["TABLE orders", "SELECT id, region FROM orders", "TABLE northern", "TABLE sales.costs"],
    "etl": ["TABLE orders", "SHOW berth.resource_group"],
}
DEFINITIONS = [
    "SELECT rolname, rolcanlogin, rolbypassrls, rolconnlimit, rolvaliduntil FROM pg_roles WHERE rolname !~ '^pg_'",
    "SELECT tablename, policyname, permissive, roles, cmd FROM pg_policies",
    "SELECT tablename, tableowner FROM pg_tables WHERE schemaname = 'sales'",
    "SELECT indexname FROM pg_indexes WHERE tablename = 'typed'",
    "SELECT obj_description('typed'::regclass, 'pg_class')",
    "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'typed'::regclass AND attnum > 0 AND NOT attisdropped",
    "SELECT * FROM system.grants",
    "SELECT name, weight, concurrency FROM system.resource_groups",
]


def answer(db, query):
    rows = ask(db, query)
    return rows if isinstance(rows, str) else sorted([str(value) for value in row] for row in rows)


def answers(cluster):
    """What each role gets, rows or an error."""
    found = {}
    for user, queries in QUERIES.items():
        with log_in(cluster, user) if user else cluster.connect() as db:
            found |= {f"{user}: {query}": answer(db, query) for query in queries + DEFINITIONS * (user is None)}
    return found


def answers_of_monday(cluster):
    with cluster.connect(options="-c berth.as_of=monday") as db:
        return {query: answer(db, query) for query in QUERIES[None]}


def copy(db, statement, *rows):
    """Gives the SQLSTATE, if it fails."""
    try:
        with db.cursor().copy(statement) as stream:
            for row in rows:
                stream.write_row(row)
    except psycopg.Error as error:
        return error.sqlstate


def load(cluster, s3, table, number):
    """Loads that one number, as it was loaded before. Files are on S3, where their addresses are the same each time."""
    with log_in(cluster, "etl") if table == "of_etl" else cluster.connect() as db:
        if not table.startswith("resumed"):
            return copy(db, f"COPY {table} FROM STDIN (LABEL '{table} {number}')", [number])
        s3.path(table).mkdir(exist_ok=True)
        for each in range(1, number + 1):
            (file := s3.path(f"{table}/{each}.csv")).write_text(f"n\n{each}\n")
            os.utime(file, (0, 0))
        keys = ", ".join(f"{name} '{value}'" for name, value in s3.environment.items())
        return ask(db, f"COPY {table} FROM '{s3.url(table)}' (FORMAT csv, HEADER, RESUME {table}_list, {keys})")


def fill(cluster, db, s3):
    """Gives the tables that it has loaded."""
    # 0.2.0 noted no restore, could not take such rows back, and had no precision for a time.
    is_recent = cluster.coordinators[0].metric("berth_feature_version") >= 7
    for statement in (ROWS if is_recent else ROWS.replace("TIME(1)", "TIME")).split(";\n"):
        db.execute(statement)
    assert copy(db, "COPY fed FROM STDIN (MODE upsert)", [1, 5], [2, 5]) is None
    assert copy(db, "COPY fed FROM STDIN (MODE delete)", [2, 7], [3, 7]) is None
    for statement in RIGHTS.split(";\n"):
        db.execute(statement)
    with log_in(cluster, "etl") as etl:
        etl.execute(OF_ETL)
    for statement in (AFTER_THE_SNAPSHOT + f";\n{ROLLED_BACK}" * is_recent).split(";\n"):
        db.execute(statement)

    loaded = KEPT | MOVED | (RESTORED | MENDED if is_recent else {})
    for table, afterwards in loaded.items():
        db.execute(f"CREATE TABLE {table} (n INT) WITH (buckets = 1)")
        if table == "of_etl":
            db.execute("GRANT INSERT ON of_etl TO etl")
        assert load(cluster, s3, table, 1) is None
        db.execute(f"CREATE SNAPSHOT before_{table}")
        db.execute(f"BACKUP TABLE {table} TO '{cluster.dir}/parts/{table}'")
        assert load(cluster, s3, table, 2) is None
        for statement in afterwards.format(t=table, folder=cluster.dir / "parts").split(";"):
            db.execute(statement)
    return list(loaded)


def make(name, catalog):
    with tempfile.TemporaryDirectory() as folder, S3(Path(folder) / "s3") as s3:
        if catalog == "etcd":
            etcd_layout(folder, first_port=9910)
        with Cluster(folder, workers=3) as cluster, cluster.connect() as db:
            wait_until(lambda: cluster.coordinators[0].metric("berth_feature_version"), "the feature version")
            recorded = {"loaded": fill(cluster, db, s3), "now": answers(cluster), "monday": answers_of_monday(cluster)}
            (cluster.dir / "answers.json").write_text(json.dumps(recorded))
            db.execute(f"BACKUP TO '{folder}/backup'")
            end(cluster)
        layout = ["config/layout.toml"] * (catalog == "etcd")
        pack(HERE / f"folders/{name}-histories-{catalog}.tar.xz", folder, "answers.json", "data", *layout)
        if catalog == "embedded":
            pack(HERE / f"backups/{name}-histories.tar.xz", folder, "answers.json", "backup", "parts/resumed")


if __name__ == "__main__":
    for catalog in ["embedded", "etcd"]:
        make(sys.argv[1], catalog)
