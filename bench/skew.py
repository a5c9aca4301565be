"""Skew, on a running cluster: one bucket at 50 times the rest, split and unsplit, beside even data of the same size.

Each worker has a core of its own and about 14 buckets. Every answer is compared with DuckDB's.
"""

import json
import re
import time

import duckdb
import numpy as np

import lab

SHAPES = ["even", "many keys", "one key"]
WARM_UP_S = 25
MATCH = "e.k = f.k AND e.id = f.id"
RARE = "EXISTS (SELECT 1 FROM {facts} f WHERE f.k = o.k AND f.id % 1009 < o.w)"
QUERIES = {
    "inner join": f"SELECT count(*), sum(f.v + e.w) FROM {{facts}} f JOIN {{events}} e ON {MATCH}",
    "left join": f"SELECT count(e.w), sum(f.v) FROM {{facts}} f LEFT JOIN {{events}} e ON {MATCH}",
    "full join": f"SELECT count(e.w), count(f.v), count(*) FROM {{facts}} f FULL JOIN {{events}} e ON {MATCH}",
    "semi join": f"SELECT sum(f.v) FROM {{facts}} f WHERE EXISTS (SELECT 1 FROM {{events}} e WHERE {MATCH})",
    "anti join": f"SELECT sum(f.v) FROM {{facts}} f WHERE NOT EXISTS (SELECT 1 FROM {{events}} e WHERE {MATCH})",
    "join on the key alone": "SELECT o.w, count(DISTINCT f.v) FROM {facts} f JOIN {owners} o ON o.k = f.k GROUP BY o.w",
    "group by the key": "SELECT k, max(md5(CAST(id AS VARCHAR))) AS m FROM {facts} GROUP BY k ORDER BY m DESC LIMIT 5",
    "group by key and more": "SELECT k, id / 2 AS pair, sum(v) AS s FROM {facts} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 5",
}
# The large bucket is on the side that only decides which of the other side's rows have a match.
PROBED = {
    "left join to the hot side": "SELECT count(*), count(f.v), sum(f.v + o.w) FROM {owners} o LEFT JOIN {facts} f ON f.k = o.k",
    "full join to the hot side": "SELECT count(*), count(o.w), sum(f.v) FROM {owners} o FULL JOIN {facts} f ON f.k = o.k AND f.v > o.w",
    "semi join to the hot side": f"SELECT sum(o.w) FROM {{owners}} o WHERE {RARE}",
    "anti join to the hot side": f"SELECT sum(o.w) FROM {{owners}} o WHERE NOT {RARE}",
}
QUERIES |= PROBED
# Run as a shuffle join. In the second, the hot key's rows have no key.
SHUFFLED = "SELECT count(o.w), sum(f.v) FROM {{facts}} f LEFT JOIN {{owners}} o ON o.k = {} WHERE f.v < 250"
QUERIES["shuffle join"] = SHUFFLED.format("f.k")
QUERIES["shuffle join with NULLs"] = SHUFFLED.format(f"nullif(f.k, {lab.HOT_KEY})")
# Submitted as the first fragment of a plan, with this `split`.
SPLITS = {"plan split by a column": '{{"by": ["id"]}}', "plan split by a table": '{{"rows_of": "{facts}"}}'}
QUERIES["plan split by a column"] = f"SELECT sum(f.v + e.w) AS n FROM {{facts}} f JOIN {{events}} e ON {MATCH}"
QUERIES["plan split by a table"] = (
    "SELECT sum(f.v + o.w) AS n FROM {facts} f JOIN {owners} o ON o.k = f.k WHERE CAST(f.id AS VARCHAR) LIKE '%7%'"
)
SLOWEST = """SELECT max(i.cpu_ms) FROM system.instances i
             WHERE i.query_id = (SELECT id FROM system.queries WHERE sql LIKE %s ORDER BY started_at DESC LIMIT 1)"""


def tables_of(shape: str) -> dict[str, str]:
    return {table: f"{table}_{shape.replace(' ', '_')}" for table in ("facts", "events", "owners")}


def statement(name: str, shape: str) -> str:
    sql = QUERIES[name].format(**tables_of(shape))
    if name not in SPLITS:
        return sql
    split = json.loads(SPLITS[name].format(**tables_of(shape)))
    part = {"id": "part", "sql": sql, "output": "gather", "split": split}
    total = {"id": "total", "sql": "SELECT sum(n) FROM fragment.part", "output": "result"}
    return "SUBMIT '{}'".format(json.dumps({"fragments": [part, total]}).replace("'", "''"))


def load(cluster, rows: int, with_answers: bool) -> dict[str, list]:
    """Returns DuckDB's answer to each statement."""
    answers, db, buckets = {}, duckdb.connect(config={"integer_division": True}), lab.buckets_for(cluster)
    for shape in SHAPES:
        keyed, names = lab.keyed_rows(db, rows, buckets, shape), tables_of(shape)
        contents = {
            "facts": f"SELECT k, id, id * 7919 % 1000 AS v FROM {keyed}",
            # Half of the facts have an event, and a few events have no fact.
            "events": f"SELECT k, id + if(id % 100 = 0, {rows}, 0) AS id, id % 97 AS w FROM {keyed} WHERE id % 2 = 0",
            # A tenth of the owners have no facts.
            "owners": f"SELECT k, k % 7 AS w FROM (SELECT range AS k FROM range({rows // 90}) UNION FROM hot)",
        }
        for table, query in contents.items():
            lab.load(cluster, db, names[table], query, buckets, "skew")
            db.execute(f"CREATE VIEW {names[table]} AS {query}")
        for name in QUERIES if with_answers else []:
            answers[statement(name, shape)] = rows_as_text(db.sql(QUERIES[name].format(**names)).fetchall())
    return answers


def rows_as_text(rows: list[tuple]) -> list[list[str]]:
    return sorted([str(value) for value in row] for row in rows)


def measure(connection, sql: str, splitting: str, answers: dict) -> tuple[float, float]:
    """The query's seconds, and its slowest instance's CPU seconds."""
    connection.execute(f"SET berth.skew_splitting = '{splitting}'; SET berth.read_replicas = {splitting != 'off'}")
    began = time.monotonic()
    rows = connection.execute(sql).fetchall()
    seconds = time.monotonic() - began
    assert rows_as_text(rows) == answers.setdefault(sql, rows_as_text(rows)), (
        f"a wrong answer with splitting {splitting}: {sql}"
    )
    return seconds, connection.execute(SLOWEST, ["%fragments%" if sql.startswith("SUBMIT") else sql]).fetchone()[
        0
    ] / 1000


def compare(connection, name: str, shape: str, answers: dict, rounds: int) -> dict:
    cases = [("even", "auto"), (shape, "auto"), (shape, "off")]
    connection.execute(f"SET berth.join = '{'shuffle' if name.startswith('shuffle') else 'auto'}'")
    run = lambda shape, splitting: measure(connection, statement(name, shape), splitting, answers)
    # These teach the coordinator the costs, and fill the caches.
    for case in 2 * cases[:2]:
        run(*case)
    even, split, unsplit = np.median([[run(*case) for case in cases] for _ in range(rounds)], axis=0)
    return {
        "query": name,
        "bucket": shape,
        "even, s": even[0],
        "split / even": split[0] / even[0],
        "unsplit / even": unsplit[0] / even[0],
        "slowest instance, CPU s: even": even[1],
        "split": split[1],
        "unsplit": unsplit[1],
    }


def warm_up(connection, shape: str, answers: dict) -> None:
    """A bucket gains read replicas as it pays for them, which one that dashboards read has done long ago."""
    connection.execute("SET berth.join = 'auto'")
    began = time.monotonic()
    while time.monotonic() - began < WARM_UP_S:
        for name in ("inner join", "full join to the hot side"):
            measure(connection, statement(name, shape), "auto", answers)


def draw(figure, rows: list[dict]) -> None:
    figure.set_figheight(10)
    axes = figure.subplots()
    for shift, column in [(-0.2, "unsplit / even"), (0.2, "split / even")]:
        axes.barh(np.arange(len(rows)) + shift, [row[column] for row in rows], 0.4, label=column.split()[0])
    axes.axvline(1.5, color="grey", linestyle=":")
    labels = [f"{row['query']}, {row['bucket']}" for row in rows]
    axes.set(yticks=range(len(rows)), yticklabels=labels, xlabel="time over that on even data")
    axes.invert_yaxis()
    axes.legend()


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--rows", type=int, default=60_000_000)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument(
        "--no-duckdb", action="store_true", help="for data too large for it: compare split and unsplit answers only"
    )
    parser.add_argument("--query-memory", default="auto", help="an unsplit join holds half of the large bucket")
    options = parser.parse_args()
    with lab.cluster(options, workers=24, coordinators=1) as cluster:
        if not (saved := cluster.dir / "answers.json").exists():
            saved.write_text(json.dumps(load(cluster, options.rows, not options.no_duckdb)))
        answers, connection = json.loads(saved.read_text()), cluster.connect()
        connection.execute(f"SET berth.query_memory = '{options.query_memory}'")
        names = [name for name in QUERIES if re.search(options.only, name)]
        rows = []
        # One shape after the other, so that the caches need not hold both.
        for shape in SHAPES[1:]:
            warm_up(connection, shape, answers)
            rows += [compare(connection, name, shape, answers, options.rounds) for name in names]
        rows.sort(key=lambda row: names.index(row["query"]))
    lab.report(options.out, "skew", rows, draw)
