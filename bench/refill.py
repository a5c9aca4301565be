"""What dashboards lose while buckets are copied: to a worker that has lost its disk, and then to a new one.

Queries come at random, at a part of what the workers could answer. Every answer is checked.
"""

import os
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from psycopg.pq.abc import PGresult

import lab
import programs
from programs import Cluster
from setups import settle

DAY_ROWS, NOISE_COLUMNS, BUCKETS = 100_000, 16, 41
QUERY = "SELECT sum(n) FROM (SELECT count(DISTINCT id) n FROM facts WHERE id >= {} AND id < {} GROUP BY customer) s"
REPLICAS = "SELECT count(*) FROM system.replicas GROUP BY worker ORDER BY 1"
QUERY_ROWS = 5 * DAY_ROWS


def load(cluster: Cluster, days: int) -> None:
    noise = range(1, NOISE_COLUMNS + 1)
    cluster.sql(f"""CREATE TABLE facts (id BIGINT, customer BIGINT, {", ".join(f"c{n} FLOAT" for n in noise)})
        WITH (bucket_by = 'customer', buckets = {BUCKETS}, sort_by = 'id')""")
    for first in range(0, days * DAY_ROWS, 10 * DAY_ROWS):
        cluster.sql(f"""INSERT INTO facts SELECT id, id * id % 100003 % (id % 49999 + 1), {", ".join(f"sin(id * {n})" for n in noise)}
            FROM generate_series({first}::bigint, {first + 10 * DAY_ROWS - 1}) ids(id)""")
    cluster.sql("VACUUM facts")
    settle(cluster)


def check(sql: str, result: PGresult) -> None:
    assert result.get_value(0, 0) == str(QUERY_ROWS).encode(), sql


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--days", type=int, default=60, help="each takes 13 MB of each replica")
    parser.add_argument("--busy", type=float, default=0.35, help="the part of the workers' cores that queries take")
    options, dice, rows = parser.parse_args(), np.random.default_rng(), []
    with lab.cluster(options, 3, 1) as cluster, ThreadPoolExecutor() as pool:
        load(cluster, options.days)
        clients, workers = lab.Clients(cluster, 50), len(cluster.workers)

        def query() -> str:
            first = dice.integers(options.days * DAY_ROWS - QUERY_ROWS)
            return QUERY.format(first, first + QUERY_ROWS)

        spent_s = lambda: sum(worker.cpu_s() for worker in cluster.workers)
        _, cpu_s, _ = lab.timed(lambda: clients.send([(None, query()) for _ in range(100)]), 2, spent_s)
        rate = options.busy * workers * 100 / cpu_s

        print(f"{rate:.0f} queries a second")

        def beside(name: str, work: Callable[[], object]) -> None:
            began, working, seconds = time.monotonic(), pool.submit(work), list[float]()
            while not working.done():
                due = np.sort(dice.uniform(0, 2, dice.poisson(2 * rate)))
                seconds.extend(clients.send([(at, query()) for at in due], check=check))
            working.result()
            p50, p95, p99 = 1000 * np.percentile(seconds, [50, 95, 99])
            rows.append({"beside": name, "s": time.monotonic() - began, "p50 ms": p50, "p95 ms": p95, "p99 ms": p99})

        def grow() -> None:
            programs.up(cluster.dir, "--workers", workers + 1)
            # It gets half of what its zone has.
            while len(counts := cluster.sql(REPLICAS) or []) == workers or counts[0][0] < BUCKETS // 2:
                time.sleep(0.5)

        beside("nothing", lambda: time.sleep(10))
        victim = cluster.workers[1]
        assert victim.pid and victim.data_dir
        os.kill(victim.pid, signal.SIGKILL)
        beside("a dead worker", lambda: time.sleep(8))
        shutil.rmtree(victim.data_dir)
        beside("its refill", lambda: programs.up(cluster.dir, "--timeout", "30m"))
        beside("nothing", lambda: time.sleep(10))
        beside("moves to a new worker", grow)
    lab.report(options.out, "refill", rows)
