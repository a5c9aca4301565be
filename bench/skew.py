"""Skew, on a running cluster: one bucket at 50 times the rest, cut and uncut, beside even data of the same size.

Each worker has a core of its own and about 14 buckets. Every answer is compared with DuckDB's.
"""

import json
import re
import time

import duckdb
import numpy as np
import pyarrow as pa
from matplotlib.figure import Figure

import lab

SHAPES = ["even", "many keys", "one key"]
MATCH = "e.k = f.k AND e.id = f.id"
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
SLOWEST = """SELECT max(i.cpu_ms) FROM system.instances i
             WHERE i.query_id = (SELECT id FROM system.queries WHERE sql = %s ORDER BY started_at DESC LIMIT 1)"""


def tables_of(shape: str) -> dict[str, str]:
    return {table: f"{table}_{shape.replace(' ', '_')}" for table in ("facts", "events", "owners")}


def load(cluster, rows: int, buckets: int) -> dict[str, list]:
    """Returns DuckDB's answer to each query."""
    answers = {}
    for shape in SHAPES:
        k, ids, names = (lab.keys(rows, buckets, shape), np.arange(rows), tables_of(shape))
        owners = np.unique(k)
        contents = {
            "facts": {"k": k, "id": ids, "v": ids * 7919 % 1000},
            # Half of the facts have an event, and a few events have no fact.
            "events": {"k": k[::2], "id": ids[::2] + (ids[::2] % 100 == 0) * rows, "w": ids[::2] % 97},
            "owners": {"k": owners, "w": owners % 7},
        }
        for table, columns in contents.items():
            lab.load(cluster, names[table], columns, buckets, "skew")
            duckdb.register(names[table], pa.table(columns))
        duckdb.sql("SET integer_division = true")
        for sql in (query.format(**names) for query in QUERIES.values()):
            answers[sql] = rows_as_text(duckdb.sql(sql).fetchall())
        for name in names.values():
            duckdb.unregister(name)
    return answers


def rows_as_text(rows: list[tuple]) -> list[list[str]]:
    return sorted([str(value) for value in row] for row in rows)


def measure(connection, sql: str, cutting: str, expected: list) -> tuple[float, float]:
    """The query's seconds, and its slowest instance's CPU seconds."""
    connection.execute(f"SET berth.cutting = '{cutting}'")
    began = time.monotonic()
    rows = connection.execute(sql).fetchall()
    seconds = time.monotonic() - began
    assert rows_as_text(rows) == expected, f"a wrong answer with cutting {cutting}: {sql}"
    return seconds, connection.execute(SLOWEST, [sql]).fetchone()[0] / 1000


def compare(connection, name: str, answers: dict, rounds: int) -> list[dict]:
    cases = [("even", "auto")] + [(shape, cutting) for shape in SHAPES[1:] for cutting in ("auto", "off")]
    sqls = {shape: QUERIES[name].format(**tables_of(shape)) for shape in SHAPES}
    run = lambda shape, cutting: measure(connection, sqls[shape], cutting, answers[sqls[shape]])
    # The first rounds teach the coordinator the costs, and give the guests their copies.
    trials = np.array([[run(*case) for case in cases] for _ in range(2 + rounds)])
    medians = dict(zip(cases, np.median(trials[2:], axis=0)))
    even_s, even_cpu_s = medians["even", "auto"]
    return [
        {
            "query": name,
            "bucket": shape,
            "even, s": even_s,
            "cut / even": medians[shape, "auto"][0] / even_s,
            "uncut / even": medians[shape, "off"][0] / even_s,
            "slowest instance, CPU s: even": even_cpu_s,
            "cut": medians[shape, "auto"][1],
            "uncut": medians[shape, "off"][1],
        }
        for shape in SHAPES[1:]
    ]


def plot(rows: list[dict]) -> Figure:
    figure = Figure(figsize=(8, 6), layout="constrained")
    axes = figure.subplots()
    for shift, column in [(-0.2, "uncut / even"), (0.2, "cut / even")]:
        axes.barh(np.arange(len(rows)) + shift, [row[column] for row in rows], 0.4, label=column.split()[0])
    axes.axvline(1.5, color="grey", linestyle=":")
    labels = [f"{row['query']}, {row['bucket']}" for row in rows]
    axes.set(yticks=range(len(rows)), yticklabels=labels, xlabel="time over that on even data")
    axes.invert_yaxis()
    axes.legend()
    return figure


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--rows", type=int, default=60_000_000)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    workers = options.workers or 24
    with lab.cluster(options.dir, workers, coordinators=1) as cluster:
        if not (saved := cluster.dir / "answers.json").exists():
            saved.write_text(json.dumps(load(cluster, options.rows, round(workers * 8192 / 600))))
        answers, connection = json.loads(saved.read_text()), cluster.connect()
        names = [name for name in QUERIES if re.search(options.only, name)]
        rows = [row for name in names for row in compare(connection, name, answers, options.rounds)]
    lab.report(options.out, "skew", rows, plot(rows))


if __name__ == "__main__":
    main()
