"""Makes data folders and a backup with numerics, CHARs, views and defaults of many kinds, and that build's answers:

    BERTH_BINARY=path/to/berth PYTHONPATH=tests .venv/bin/python tests/compat/kinds.py NAME

As with `archives.py`, never make an archive again with a later build.
"""

import json
import sys
import tempfile
from decimal import Context, Decimal
from pathlib import Path

from archives import HERE, end, etcd_layout, pack
from cluster import Cluster, wait_until

ZONES = ["UTC", "America/Lima"]

TABLES = """
CREATE SCHEMA shop;
CREATE TABLE shop.sales (id BIGINT PRIMARY KEY, port CHAR(5), note VARCHAR(20), free VARCHAR, price NUMERIC,
                         fee NUMERIC(8,2), n INT, small SMALLINT, weight REAL, day DATE, at TIMESTAMPTZ,
                         prices NUMERIC[], codes CHAR(3)[], body JSONB, took INTERVAL) WITH (buckets = 2);
CREATE TABLE ports (code CHAR(5) PRIMARY KEY, name TEXT) WITH (replicated = true);
CREATE TABLE accounts (k NUMERIC PRIMARY KEY, code CHAR(4)) WITH (buckets = 8, colocate_with = 'money');
CREATE TABLE entries (k NUMERIC, amount NUMERIC) WITH (colocate_with = 'money');
CREATE TABLE coded (code CHAR(4), n INT) WITH (buckets = 8, sort_by = 'code');
INSERT INTO ports VALUES ('OSL', 'Oslo'), ('RIX', 'Riga'), ('', 'nowhere');
INSERT INTO accounts VALUES (0, 'zero'), (2.50, 'a'), (-1e30, 'b '), (1e-30, ''), (100, NULL), (0.1234567890123, 'c');
INSERT INTO entries SELECT k, k * 2 FROM accounts UNION ALL SELECT 2.5, 1.10;
INSERT INTO coded SELECT 'c' || n % 9, n FROM generate_series(1, 30) AS s(n)
"""
SALES = """
INSERT INTO shop.sales
SELECT n, (ARRAY['OSL', 'RIX', '', NULL])[n % 4 + 1], 'note ' || n % 3, 'OSL ', nullif(n % 7, 0) * 1.25 + n % 2 * 1e20,
       n % 9 * 0.75, n % 11, n % 5, n % 8 / 4.0, DATE '2024-02-20' + CAST(n % 60 AS INT),
       TIMESTAMPTZ '2024-03-30 22:30+00' + n % 6 * INTERVAL '1 hour', ARRAY[1.50, NULL, n % 3], ARRAY['a', 'bc '],
       '{{"k": 1.50, "tag": "x"}}', n % 3 * INTERVAL '1 mon 90 minutes'
FROM generate_series({}, {}) AS s(n)
"""
#: Made in Oslo's time zone, with `shop` on the search path.
DEFINITIONS = """
CREATE TABLE filled (
  id INT, whole INT DEFAULT 2 + 2, big BIGINT DEFAULT 2147483647 + 1, halved INT DEFAULT 7 / 2,
  rounded SMALLINT DEFAULT 2.5, plain NUMERIC DEFAULT 2.50, huge NUMERIC DEFAULT 1e25, fixed NUMERIC(6,2) DEFAULT 1 / 3.0,
  single REAL DEFAULT 0.1, twice DOUBLE PRECISION DEFAULT sqrt(2), code CHAR(4) DEFAULT 'ab',
  short VARCHAR(9) DEFAULT upper('a') || 1, quoted TEXT DEFAULT 'it''s \\', absent TEXT DEFAULT NULL,
  yes BOOLEAN NOT NULL DEFAULT 'yes', chosen TEXT DEFAULT CASE WHEN 1 < 2 THEN 'a' ELSE 'b' END,
  day DATE DEFAULT DATE '2024-01-31' + 30, local TIMESTAMP(0) DEFAULT '2024-07-01 12:00:00.6',
  instant TIMESTAMPTZ DEFAULT '2024-07-01 12:00', clock TIME DEFAULT '12:30', took INTERVAL DEFAULT '1 day',
  tags TEXT[] DEFAULT ARRAY['a'] || 'b'::text, none INT[] DEFAULT '{}', body JSONB DEFAULT '{"b": 1, "a": [1.50]}',
  raw BYTEA DEFAULT '\\x00ff', fixed_id UUID DEFAULT '00000000-0000-0000-0000-000000000007',
  drawn UUID DEFAULT gen_random_uuid(), made TIMESTAMPTZ DEFAULT now(), today DATE DEFAULT current_date,
  cut TEXT DEFAULT substr(md5(1::text), 1, 4)) WITH (buckets = 1);
INSERT INTO filled (id) VALUES (1);
ALTER TABLE filled ADD later NUMERIC DEFAULT 1.10, ADD padded CHAR(3) DEFAULT 'x', ALTER halved SET DEFAULT 9 / 2;
INSERT INTO filled (id) VALUES (2);
ALTER TABLE sales ADD rate NUMERIC DEFAULT 0.250;
CREATE TABLE computed WITH (buckets = 1) AS
  SELECT id, 1 AS one, 0.0 AS zero, fee * 2 AS doubled, price + 1 AS more, port, n / 2 AS half FROM sales WHERE id < 9;
CREATE VIEW everything AS SELECT * FROM sales WHERE id < 30 OR id > 19990;
CREATE VIEW arithmetic AS
  SELECT id, 2 + 2 AS four, n / 2 AS half, n + small AS added, small * small AS squared, fee * n AS product,
         round(fee / 3, 4) AS third, price * rate AS taxed, -price AS negated, weight * 2 AS doubled, n % 3 AS rest,
         round(sqrt(n)::numeric, 6) AS root, coalesce(price, 0) AS known, nullif(n, 1) AS other, greatest(n, fee) AS most
  FROM sales WHERE id < 15;
CREATE VIEW texts (id, port, joined, letters, padded, is_oslo, same, cut, tag) AS
  SELECT id, port, port || '|', length(port), note::char(8), port = 'OSL', port = free, note::varchar(4), body->>'tag'
  FROM sales WHERE id < 9 AND note LIKE 'note%';
CREATE VIEW times AS
  SELECT id, date_trunc('month', day) AS month, at::date AS local_day, day + 1 AS next, at + took AS ends,
         extract(hour FROM at) AS hour, to_char(at, 'YYYY-MM-DD HH24') AS shown, day - DATE '2024-01-01' AS days
  FROM sales WHERE id < 13 AND at >= '2024-03-31 01:00';
CREATE VIEW totals AS
  SELECT name, count(*) AS sold, sum(n) AS n, sum(price) AS price, round(avg(fee), 6) AS fee, max(port) AS port,
         count(DISTINCT small) FILTER (WHERE n > 3) AS kinds
  FROM sales LEFT JOIN public.ports ON code = port GROUP BY 1 HAVING count(*) > 1;
CREATE VIEW ranked AS
  WITH few AS (SELECT id, price, prices FROM everything WHERE id < 10)
  SELECT id, rank() OVER (ORDER BY price DESC NULLS LAST, id), prices[1] AS first,
         (SELECT max(fee) FROM sales s WHERE s.id <= few.id) AS highest
  FROM few WHERE EXISTS (SELECT 1 FROM public.coded WHERE n = few.id);
CREATE VIEW united AS SELECT code, 1 AS n FROM public.ports UNION ALL SELECT code, k FROM public.accounts;
CREATE VIEW counted AS WITH RECURSIVE c(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM c WHERE n < 4) SELECT n FROM c;
CREATE VIEW balances AS SELECT k, code, sum(amount) AS amount FROM public.accounts JOIN public.entries USING (k) GROUP BY 1, 2;
CREATE MATERIALIZED VIEW by_port AS
  SELECT port, count(*) AS sold, sum(price) AS price, sum(fee) AS fee, min(price) AS least, sum(n * small) AS product,
         sum(rate) AS rate
  FROM sales GROUP BY 1;
CREATE MATERIALIZED VIEW by_day AS
  SELECT at::date AS day, name, round(avg(n), 6) AS n, count(DISTINCT small) AS kinds, max(weight) AS weight
  FROM sales JOIN public.ports ON code = port WHERE day >= '2024-03-01' AND fee > 0.75 GROUP BY 1, 2;
CREATE MATERIALIZED VIEW by_price AS SELECT price, date_trunc('month', day) AS month, count(*) FROM sales GROUP BY 1, 2;
ALTER TABLE public.coded RENAME TO renamed;
CREATE INDEX ON sales (price)
"""
#: The columns of `filled` whose defaults are the same each time.
CONSTANT = """whole, big, halved, rounded, plain, huge, fixed, single, twice, code, short, quoted, absent, yes, chosen, day,
    local, instant, clock, took, tags, none, body, raw, fixed_id, cut, later, padded"""
RELATIONS = """ports accounts entries renamed shop.computed shop.everything shop.arithmetic shop.texts shop.times
    shop.totals shop.ranked shop.united shop.counted shop.balances shop.by_port shop.by_day shop.by_price""".split()
QUERIES = [
    *(f"SELECT * FROM {relation}" for relation in RELATIONS),
    "SELECT * FROM shop.filled WHERE id < 3",
    "SELECT port, sum(price), sum(fee) FROM shop.sales GROUP BY 1",
    # These read one bucket or an index, so keys must hash as they did.
    *(f"SELECT * FROM accounts WHERE k = {k}" for k in ["0", "2.5", "2.500", "-1e30", "1e-30", "100.0"]),
    *(f"SELECT * FROM renamed WHERE code = '{code}'" for code in ["c1", "c2 ", "c8"]),
    "SELECT count(*) FROM shop.sales WHERE price = 2.50",
]


def value_of(value):
    """A number counts by its value, and not by the zeros at its end."""
    if isinstance(value, list):
        return [value_of(item) for item in value]
    return f"{value.normalize(Context(prec=200)):f}" if isinstance(value, Decimal) else str(value)


def answers(cluster):
    """Each query's columns, with their types, and its rows."""
    found = {}
    with cluster.connect() as db:
        for zone in ZONES:
            db.execute(f"SET TIME ZONE '{zone}'")
            for query in QUERIES:
                cursor = db.execute(query)
                columns = [[column.name, column.type_code] for column in cursor.description]
                found[f"{zone}: {query}"] = [columns, *sorted((value_of(list(row)) for row in cursor), key=str)]
    return found


def make(name, catalog):
    with tempfile.TemporaryDirectory() as folder:
        if catalog == "etcd":
            etcd_layout(folder, first_port=9920)
        with Cluster(folder, workers=3) as cluster, cluster.connect() as db:
            for statement in [*TABLES.split(";"), SALES.format(1, 20_000), "VACUUM shop.sales"]:
                db.execute(statement)
            db.execute("SET TIME ZONE 'Europe/Oslo'; SET search_path = shop")
            # Only in 0.1.0 was that sum a bigint.
            definitions = DEFINITIONS if name == "5c98419e" else DEFINITIONS.replace("647 + 1", "647::bigint + 1")
            for statement in [
                SALES.format(20_001, 20_010),
                *definitions.split(";\n"),
                "DELETE FROM sales WHERE id = 5",
            ]:
                db.execute(statement)
            wait_until(lambda: any(cluster.dir.glob("data/w0/rollups/*")), "a rollup")
            (Path(folder) / "answers.json").write_text(json.dumps(answers(cluster)))
            db.execute(f"BACKUP TO '{folder}/backup'")
            end(cluster)
        pack(
            HERE / f"folders/{name}-kinds-{catalog}.tar.xz",
            folder,
            "answers.json",
            "data",
            *["config/layout.toml"] * (catalog == "etcd"),
        )
        if catalog == "embedded":
            pack(HERE / f"backups/{name}-kinds.tar.xz", folder, "answers.json", "backup")


if __name__ == "__main__":
    for catalog in ["embedded", "etcd"]:
        make(sys.argv[1], catalog)
