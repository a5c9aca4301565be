"""Offers a cluster more queries than it can answer, and reports what becomes of them.

scripts/faults overload DIR
"""

import asyncio
import os
import random
import shutil
import sys
from collections import Counter
from pathlib import Path

import psycopg

from cluster import Cluster
from history import now

ROWS = 2_000_000
# Tens of milliseconds on each worker, so that one client process can offer ten times too many.
QUERY = "SELECT count(*) FROM (SELECT n % 200000 AS k FROM load GROUP BY 1 HAVING count(*) = 10) groups"
ANSWER = [(200_000,)]
WORKER_MEMORY_MIB = 512
FLAGS = ["--worker-set", "threads=1", "--worker-set", f"memory={WORKER_MEMORY_MIB}MiB", "--worker-set", "cache=64MiB"]


def create(cluster):
    cluster.sql("CREATE TABLE load (n BIGINT) WITH (buckets = 48)")
    cluster.sql(f"INSERT INTO load SELECT * FROM generate_series(1, {ROWS})")


class Traffic:
    """Takes turns over the coordinators, and opens a connection whenever none is idle."""

    def __init__(self, cluster):
        self._idle = {node.url: [] for node in cluster.coordinators}
        self._sent = 0
        # When each query was due, when it ended, and "answer" or what it got instead.
        self.outcomes = []

    async def ask(self):
        due, url = now(), list(self._idle)[self._sent % len(self._idle)]
        self._sent += 1
        idle = self._idle[url]
        connection = idle.pop() if idle else await psycopg.AsyncConnection.connect(url, autocommit=True)
        try:
            rows = await (await connection.execute(QUERY)).fetchall()
            outcome = "answer" if rows == ANSWER else f"wrong: {rows}"
        except psycopg.Error as error:
            outcome = error.sqlstate or str(error)
        self.outcomes.append((due, now(), outcome))
        idle.append(connection)

    async def waiting_clients(self, count, queries_each):
        async def client():
            for _ in range(queries_each):
                await self.ask()

        await asyncio.gather(*(client() for _ in range(count)))

    async def arrivals(self, per_second, seconds):
        rng, due, end = random.Random(1), now(), now() + seconds
        async with asyncio.TaskGroup() as queries:
            while (due := due + rng.expovariate(per_second)) < end:
                await asyncio.sleep(due - now())
                queries.create_task(self.ask())

    async def close(self):
        for connection in (each for idle in self._idle.values() for each in idle):
            await connection.close()


async def _measure(cluster, seconds=45, warm_up_s=10):
    traffic, rates = Traffic(cluster), []
    for clients in (4, 8, 16):
        began = now()
        await traffic.waiting_clients(clients, 160 // clients)
        rates.append(160 / (now() - began))
    print("answers a second for 4, 8 and 16 waiting clients:", *(f"{rate:.1f}" for rate in rates))
    for times in (2, 10):
        traffic.outcomes, began = [], now()
        await traffic.arrivals(times * max(rates), seconds)
        answers = sum(what == "answer" and warm_up_s < at - began < seconds for _, at, what in traffic.outcomes)
        rate, longest = answers / (seconds - warm_up_s), max(at - due for due, at, _ in traffic.outcomes)
        print(
            f"{times} times the peak: {rate:.1f} answers a second, {rate / max(rates):.0%} of the peak;",
            f"{dict(Counter(what for *_, what in traffic.outcomes))}; the longest took {longest:.1f} s",
        )
    await traffic.close()


def main(folder):
    # Or the flood would run as one query.
    os.environ["PGOPTIONS"] = "-c berth.query_cache=off"
    with Cluster(folder, workers=4, coordinators=2, flags=FLAGS) as cluster:
        create(cluster)
        asyncio.run(_measure(cluster))
        for node in cluster.coordinators + cluster.workers:
            print(f"{node.name}: at most {node.metric('berth_process_peak_resident_bytes') / 2**20:.0f} MiB resident")
    shutil.rmtree(folder)


if __name__ == "__main__":
    if len(sys.argv) != 2 or Path(sys.argv[1]).exists():
        sys.exit(f"{__doc__}\nDIR must be new.")
    main(Path(sys.argv[1]))
