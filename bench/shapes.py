"""CPU milliseconds for each of eighty dashboard queries over five other schemas, beside DuckDB's.

Every answer is checked. The tables and queries are in shapes/. The nodes must be on this host."""

import datetime
import hashlib
import random
import re
import tempfile
import time
import uuid
from pathlib import Path

import duckdb

import lab
import programs
import setups
from comparison import difference, in_order
from programs import berth

SCHEMAS = Path(__file__).with_suffix("")
DRAWS = 6
CLIENTS = 4
COMMITS = 20


def statements(kind: str, schemas: str, folder: Path = SCHEMAS):
    """The name, options and text of each table or query."""
    for path in sorted(folder.glob("*.sql")):
        if re.search(schemas, path.stem):
            yield from re.findall(rf"^-- {kind} (\w+):? ?(.*?)\n(.*?);$", path.read_text(), re.M | re.S)


def with_parameters(sql: str, seed: int) -> str:
    draw = random.Random(seed)
    day = datetime.date(2026, 12, 28) - datetime.timedelta(draw.randrange(60))
    ago = {"day": 0, "week": 7, "month": 30, "quarter": 91}
    dates = {name: f"DATE '{day - datetime.timedelta(days)}'" for name, days in ago.items()}
    ids = ", ".join(str(draw.randrange(5000)) for _ in range(20))
    numbers = {"n": draw.randrange(40), "id": draw.randrange(5000), "ids": ids}
    # By Zipf's law, as the rows are: the draws go evenly from the largest tenant to the smallest.
    popular = lambda count: int(count ** (seed % DRAWS / DRAWS)) - 1
    digest = lambda text: hashlib.md5(text.encode()).hexdigest()
    texts = {
        "merchant": "acct_" + digest(str(popular(5000)))[:16],
        "title": f"com.studio.game{popular(400)}",
        "payment": uuid.UUID(digest(f"x{numbers['id']}")),
    }
    return sql.format(**dates, **numbers, tenant=popular(5000), **{name: f"'{text}'" for name, text in texts.items()})


def generate(scale: float, schemas: str, folder: Path = SCHEMAS):
    db = duckdb.connect(config={"threads": 4})
    # PostgreSQL's division, and its place for NULLs.
    db.execute("SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
    db.execute("SET TimeZone = 'UTC'")
    db.execute("CREATE MACRO pick(i, salt, n) AS (hash(hash(i) + salt::UBIGINT) % n::UBIGINT)::BIGINT")
    db.execute("CREATE MACRO popular(i, salt, n) AS floor(pow(n, pick(i, salt, 1000000) / 1e6))::BIGINT - 1")
    db.execute(f"CREATE MACRO scaled(n) AS (n * {scale}::DOUBLE)::BIGINT")
    db.execute("CREATE MACRO to_char(day, template) AS strftime(day, '%Y-%m')")
    for name, layout, rows in statements("table", schemas, folder):
        order = re.search("sort_by = '(.*?)'", layout)
        db.execute(f"CREATE TABLE {name} AS FROM ({rows}) ORDER BY {order[1] if order else 1}")
    return db


def load(running: lab.Cluster, db, buckets: int, schemas: str, folder: Path = SCHEMAS) -> None:
    """The last rows of each table arrive in small commits, as they would have lately."""
    for name, layout, _ in statements("table", schemas, folder):
        kinds = {"DOUBLE": "DOUBLE PRECISION", "FLOAT": "REAL"}
        columns = ", ".join(f"{c[0]} {kinds.get(c[1], c[1])}" for c in db.sql(f"DESCRIBE {name}").fetchall())
        layout += f", buckets = {buckets}, replicas = 3" * ("bucket_by" in layout)
        running.sql(f"DROP TABLE IF EXISTS {name}")
        running.sql(f"CREATE TABLE {name} ({columns}) WITH ({layout})")
        [(rows,)] = db.sql(f"SELECT count(*) FROM {name}").fetchall()
        ends = [rows - 50 * left for left in range(COMMITS * ("sort_by" in layout), -1, -1)]
        for start, end in zip([0, *ends], ends):
            with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
                db.execute(f"COPY (FROM {name} WHERE rowid >= {start} AND rowid < {end}) TO '{file.name}'")
                berth("load", "--url", running.coordinators[0].url, "--table", name, file.name)


def cpu_s(nodes) -> float:
    return programs.cpu_s(node.pid for node in nodes)


def measure(running: lab.Cluster, clients: lab.Clients, texts: list[str], for_s: float) -> tuple[float, float]:
    """Milliseconds of CPU for one query, on the workers and on the coordinators."""
    before = [cpu_s(nodes) for nodes in (running.workers, running.coordinators)]
    count = len(clients.send([(0, text) for text in texts] * 200, for_s))
    after = [cpu_s(nodes) for nodes in (running.workers, running.coordinators)]
    return tuple((late - early) * 1000 / count for early, late in zip(before, after))


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--scale", type=float, default=1, help="of the rows, and of 8,192 buckets")
    parser.add_argument("--seconds", type=float, default=1, help="for each query")
    parser.add_argument("--schemas", default="", help="load only those whose name matches this pattern")
    options = parser.parse_args()
    db, rows = generate(options.scale, options.schemas), []
    with lab.cluster(options, workers=4, coordinators=1) as running:
        load(running, db, round(8192 * options.scale), options.schemas)
        setups.settle(running)
        clients = lab.Clients(running, CLIENTS)
        db.execute("SET threads = 1")
        for name, _, sql in statements("query", options.schemas):
            if not re.search(options.only, name):
                continue
            texts, began = [with_parameters(sql, seed) for seed in range(DRAWS)], time.process_time()
            answers = [db.execute(text).fetchall() for text in texts]
            duckdb_ms = (time.process_time() - began) * 1000 / DRAWS
            for text, expected in zip(texts, answers):
                wrong = difference(in_order(expected), in_order(running.sql(text)))
                assert not wrong, f"{wrong}\n{text}"
            workers_ms, coordinator_ms = measure(running, clients, texts, options.seconds)
            rows.append({"query": name, "workers": workers_ms, "coordinator": coordinator_ms, "DuckDB": duckdb_ms})
    lab.report(options.out, "shapes", rows)
