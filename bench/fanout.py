"""Fan-out, on a running cluster: shuffles of growing size from every worker to every worker, by each route.

It ends with the costs of a stream and of a relayed byte that fit best, to hold beside those in scheduler/src/tuning.rs.
The first needs dozens of workers to show.
"""

import time

import duckdb
import numpy as np

import lab

ROUTES = ["direct", "relayed", "auto"]
SHUFFLE = "SELECT max(s) FROM (SELECT id, sum(v) AS s FROM shuffled WHERE id < {} GROUP BY id)"
METRICS = ["berth_process_cpu_seconds", "berth_streams_total"]
SENT = """SELECT sum(bytes) FROM system.instances WHERE fragment = 'f0' AND state = 'done'
          AND query_id = (SELECT id FROM system.queries WHERE sql = %s ORDER BY started_at DESC LIMIT 1)"""


def measure(cluster, connection, sql: str, route: str, rounds: int) -> list[float]:
    """The median milliseconds, and the workers' CPU milliseconds and streams for each run."""
    connection.execute(f"SET berth.routing = '{route}'")
    connection.execute(sql)
    before, times_ms = lab.per_worker(cluster, *METRICS), []
    for _ in range(rounds):
        began = time.monotonic()
        connection.execute(sql)
        times_ms.append(1000 * (time.monotonic() - began))
    cpu_s, streams = (lab.per_worker(cluster, *METRICS) - before).sum(axis=1) / rounds
    return [np.median(times_ms), 1000 * cpu_s, streams]


def fit(rows: list[dict]) -> str:
    saved = lambda what: np.array([row[f"direct {what}"] - row[f"relayed {what}"] for row in rows])
    terms = np.stack([saved("streams"), [-1e6 * row["MB"] for row in rows]], axis=1)
    # Noise grows with the size of a run.
    weights = 1 / np.array([row["direct CPU ms"] for row in rows])
    stream_ms, byte_ms = np.linalg.lstsq(terms * weights[:, None], saved("CPU ms") * weights)[0]
    return f"A stream costs {1e3 * stream_ms:.0f} us of CPU, and a relayed byte {1e6 * byte_ms:.1f} ns."


def draw(figure, rows: list[dict]) -> None:
    for axes, what in zip(figure.subplots(1, 2), ["ms", "CPU ms"]):
        for route, style in zip(ROUTES, ["-", "-", "k."]):
            axes.loglog([row["MB"] for row in rows], [row[f"{route} {what}"] for row in rows], style, label=route)
        axes.set(xlabel="MB shuffled", ylabel=what)
        axes.legend()


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--rows", type=int, default=32_000_000)
    parser.add_argument("--rounds", type=int, default=7)
    options, rows = parser.parse_args(), []
    with lab.cluster(options, workers=16, coordinators=1) as cluster:
        query = f"SELECT id AS k, id, id % 1000 AS v FROM range({options.rows}) ids(id)"
        lab.load(cluster, duckdb.connect(), "shuffled", query, lab.buckets_for(cluster), "shuffled")
        connection = cluster.connect()
        connection.execute("SET berth.width = widest; SET berth.inline_bytes = 0")
        for count in (options.rows >> shift for shift in (7, 6, 5, 4, 3, 2, 0)):
            sql = SHUFFLE.format(count)
            figures = {route: measure(cluster, connection, sql, route, options.rounds) for route in ROUTES}
            row = {"MB": int(connection.execute(SENT, [sql]).fetchone()[0]) / 1e6}
            for index, what in enumerate(["ms", "CPU ms", "streams"]):
                row |= {f"{route} {what}": round(figures[route][index]) for route in ROUTES}
            rows.append(row)
    lab.report(options.out, f"fanout-{len(cluster.workers)}", rows, draw)
    print(fit(rows))
